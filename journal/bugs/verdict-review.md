# Review of the verdicts, and of the tests that changed with them

A reviewer who wrote none of the changes since 8ce94b6 checked each row of the [limits](../../docs/posix.md#limits), and read every removed line of `tests/`.

## The rule

A case is *legal* if a test shows the same on ext4, or that the error changes nothing. It is a *limit* if the kernel's source decides it. Anything else is an open bug.
Two further kinds were accepted, and are named here because the rule does not list them:

- **A wait that changes nothing**, while storage or links are broken (31, 69, 40). The tests of 69 and 40 also pass if the call does not wait, so the manual says "can wait".
- **Two runs that no process can tell apart**, of which one requires the behavior (a node that is cut off in 23, a stop while all servers are down in 77, a short rollback in 11).
  This was not accepted where storing more would tell them apart at a bounded cost. A second case of 11 was accepted with doubt: an older image, while no node is mounted
  and none of the lock servers that last ran is up. Storing more cannot end it, but waiting for every lock server would, at the cost of a start without one.

## Verdicts that changed

| Bug | Clause | Was | Is | Reason |
| --- | --- | --- | --- | --- |
| 23 | A paused node loses an unlinked file on a full volume | Limit | Open | The lock server can tell a paused node from a dead one |
| 24 | An uncontended lock is lost | Limit | Open | A durable record would keep it |
| 77 | A power-off after a stop that a lock server has heard | Limit | Open | The server could store the heartbeat |
| 30 | `getcwd` after quick local moves by several threads | Limit | Open | The node's own helper thread causes it. Its test had dropped the assertion |
| 61, 28 | A stale private mapping | Legal | Limit | The ext4 test has a written page, which is another case |
| 123 | Zeros from `sendfile` | Legal | Limit | On ext4 they need an overlap, and here the truncation can have returned |
| 67 | Callers hang after a kill of all processes | Closed | Limit | A private mapping's page fault blocks the notifier too |

None of the four open ones is a small fix, and no fix was tried.

## Kernel source

Each function was read in Linux 6.1 and 6.12, and does what the bug's entry says.

| Bug | Functions |
| --- | --- |
| 26, 63 | The `flock` system call and `vfs_setlease`. FUSE has no `flock` for directories, and no `setlease` |
| 201, 40 | `convert_fuse_file_lock`, `locks_translate_pid`; `fuse_lock_owner_id` |
| 29, 30 | `fuse_write_flags`, `generic_write_checks_count`, `getcwd`, `FIONREAD` in `do_vfs_ioctl` |
| 59, 171 | `lookup_fast`, `d_invalidate`; `request_wait_answer`, `fuse_rmdir` |
| 25 | `fuse_do_setattr`, which calls `setattr_prepare` before any request |
| 123, 67 | `fuse_read_update_size`, `filemap_splice_read` (6.12 only); `invalidate_inode_pages2_range` |

The source of 6.18 and 7.3 was not read.

## Tests that were restored or added

| Loss | Now |
| --- | --- |
| Both tests of a blocked notifier went with the shared mappings, which left the watchdog and the next mount's abort untested | `BlockedNotifierTest`, with a private mapping. Only Linux 6.1 and 6.12 need either mechanism |
| No test provoked the ESTALE of a rename by io_uring | `ChangingSourceTest` |
| The allocation of a watched file's space was tested only on an unprivileged node | `SpaceOfAWatchedFileCanBeAllocatedRightAfterItsRemoval` |
| Two races used a caller without a thread ID, and io_uring is as opaque | `DirectoryStaysUsableIfARemovalByIoUringRacesItsMove`, `RemoteModeChangesBesidePermissionChecksOfIoUringDoNotStallAppends` |
| The random load of 55 went with its expected failure, and the remaining one ignored a failed `fstat` | `NoParentIsWrongAfterMovesRaceWithReusesOfTheirNames` fails on it |
| `history.EachFaultType` and `FencedSurvivors` no longer served the rename ioctl | They do again |

No other fault test had a limit, timing or seed changed, except these, which were accepted:

- `change_random_directories` allows EBUSY, the new answer of 55.
- The history's registers write through descriptors in place of shared mappings, and read through private ones.
- `OrphanOfALockHolderTest` and `LaterSegmentsAreNotWrittenAgain` went with the mechanisms that the verdicts on 44 and 95 delete.
- Three tests of a node's exit now expect calls to wait, which is the fix of 7.
- `CoordinatorWaitsForALeaseAfterATakeover` went with that wait, which the high-water marks replace.
- `run-in-vm` has 1,500 s in place of 900 for its added steps.

## Clauses without a test of their own

- 59: the two cases of a local move.
- 30: asynchronous reads and locks from `SEEK_END` on a paused node, the old size after a race, and the old size and data of `sendfile` there.
- 29: EINTR of a hidden caller's `ftruncate`. 123: its EFAULT. 95: the interleaved append.
- 163: 32-bit programs and overlayfs. 110: the sizes of an unreachable mount.
- The tests of the append offset, of `RWF_NOAPPEND` and of 61 assert what still holds, and pass whether or not the wrong result occurs.

The table of [restarts](../../docs/restarts.md#what-callers-see) has two older cases of EIO after a call has taken effect. They never had a bug number, and got no verdict.
