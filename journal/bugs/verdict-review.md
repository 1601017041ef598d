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

None of the four open ones is a small fix, and the review tried none. All four have been fixed since.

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

## Clauses that had no test of their own

| Bug | Clause | Test |
| --- | --- | --- |
| 30 | An asynchronous read, a lock from `SEEK_END` and `sendfile` on a paused node | `PausedSizeLimitTest`. io_uring's first read of a mount waits for a POLL request, so the test sends that before the pause |
| 29 | EINTR of a hidden caller's `ftruncate` | The same suite. In a few percent of the runs on a saturated machine the rejoin raises the size first, and the call succeeds |
| 123, 95 | EFAULT from a mapped last page; the interleaved append | `BlockedSizeLimitTest`. Linux 7.3 gave the EFAULT |
| 163 | 32-bit programs and overlayfs | `ReadIntoAnUnknownBufferIsRefusedUnlessTheKernelPinsIt`, also on Linux 6.1 |
| 110 | The sizes of an unreachable mount | `SizeInTheKernelOnlyRisesAndReadsStayRight` |

Three cases need a race that no test can hold open, and are tested only through their sibling with the same cause: a local move in 59, the old size after a race in 30, and the old data of `sendfile`.
A second reader found that each of these tests can fail, and that those of EINTR and EFAULT also accept success, so they show only that the error changes nothing.
The tests of the append offset, of `RWF_NOAPPEND` and of 61 assert what still holds, and pass whether or not the wrong result occurs.

## The fixes' tests on 8ce94b6

Today's `cluster_test` ran with that release's program in place of `build/tandemfs`, on Linux 7.3 unless stated.

| Fix | Fails on 8ce94b6 | With |
| --- | --- | --- |
| Refusals: 57, 64, 183, 211 | All seven of `UnidentifiedCallerTest` | The call or the mount succeeds |
| 7 | Seven of `SupervisorDeathTest`; `CommandOfTheDeploymentGuideProtectsItsMountPoint` | ENOTCONN; the write succeeds |
| 11, 170 | Four of `HighWaterMarkTest.OlderImageIsRefused*` | The older image is served |
| 169; the fence of `take-over` | `RestoredCopyMountsBesideAWaitingNodeWithALockHolder`; `FailoverTest.MountsSurviveATakeoverFromACrashedHost` | Only an unknown command and option, which says nothing about the bug |
| 25; 58 | `NewOwnerCanChangeTheModeOfAnInodeThatTheNodeHasNotOpened`; `DescriptorHasNoOldAclOnAPausedNode` | EPERM; the old ACL |
| 55 | `RacedRemovalTest` | ESTALE in the live directory |
| 163, on Linux 6.1 | `ReadIntoAnUnknownBufferIsRefusedUnlessTheKernelPinsIt` | The read is served |
| 196 | `ExistingFileIsNotMissingWhileItsMountIsReplaced` | ENOENT |
| 197 | Four of `SharedFileNodeTest`, and one that reads a new counter | A missed event, a granted lease, EBUSY |
| 208; 215 | Both of `BlockedTemporaryFileTest`; `TruncatedMappingTest` | A hang; 4 timeouts |
| Checksums | `DamagedDataTest.SymbolicLinkFailsAndCanBeRemoved` | No EIO |
| Memory of exited threads | `ExitedThreadsKeepNoMemory` | 29 MB against a limit of 13 |
| The cost of a rejoin | Three of `NodeScalingTest` | Only a counter that the release lacks. [Its entry](../rejoin-cost.md) has the stalls |

The entries of [205](205-paused-root-holder-fails-sendfile.md) and of [directory times](../directory-times.md) record their own runs.

The table of [restarts](../../docs/restarts.md#what-callers-see) has two older cases of EIO after a call has taken effect. They never had a bug number, and became bug [250](250-eio-after-a-call-took-effect.md), which is fixed.

## Second review: data checksums and high-water marks

Another reviewer compared the tests that these two changes altered with 8ce94b6.

| Test | Finding | Action |
| --- | --- | --- |
| The repair fixture's tree | Weaker. It accepted EIO in the reference tree too, so a file that was unreadable before and after the repair compared equal | The reference must be readable |
| The fixture's final write | Weaker. It replaced a whole block, so no repaired file had a partial write | It is partial again where the file is readable |
| `ExtentsIntoMetadataAreUnmapped` | Weaker. EIO in place of zeros is intended, but one failing block satisfied it for all three extents | Each block gives EIO, and no extent keeps its address |
| `RepairWithoutTheLogRestrictsAFileWhoseBlocksWereReused` | As strict. Foreign bytes before the first EIO now fail it, and any EIO requires a private file. It does not read beyond that | None |
| `FilesWithoutAChecksumAreListedAndMakeTheRootPrivate` | The same assertions. Its three changes no longer lose a checksum, so it edits the inodes. `LegacyChecksumTest` changes files of format 2 | None |
| `ExtentLongerThanItsChunkIsNotFreed` | As strict. It drops the extent's checksums, which could not be encoded for that length | None |
| `StreamedFileSurvivesTheReplayOfOlderWritesToItsBlocks` | `>=` allows one direct write fewer, because a short rest is journaled. That count is only a precondition. The content check is the same, and a full volume is now required | None |
| `OlderImageTest` | As strict. Removing the marks leaves the refusal to the nodes, as before | None |
| `RestoredBackupTest` | The same assertions, without marks and `take-over`. `CurrentImageIsServedOnceTheNodeOfTheOlderOneHasStopped` now restarts the lock server without its mark, so it no longer shows a recovery beside a running one | None: that server has marked the older image |
| `CoordinatorWaitsForALeaseAfterATakeover`, deleted | It only counted a wait that is gone. `OlderImageIsRefusedWhileTheLaterNodeIsPaused` has the stronger result. If all marks are lost, a slow node no longer has a lease in which to object | None. No test reads `membership.stale_lease_waits` any more |

### The setup of `ChangingSourceTest` was wrong

It got EEXIST in all ten rounds of a run of CI. That answer is right, since both names exist: the test had failed to provoke ESTALE.
It blocks a lookup by pausing the node that last changed the target. Another node had created that directory, and a node's watch takes the lock of a known directory back at once.
Only the first rounds blocked, presumably on a prefetched lock of the parent. Of four forced rounds, the last two returned without a wait, so the retries for a loaded machine did nothing.
The paused node now creates the target, and ten of ten forced rounds gave ESTALE. The assertions and times are the same.

## Later changes of tests

- `ChangingSourceTest` (cb2b759) had a second reader. Only the node that creates the target differs; its assertions, rounds and delays are equal.
- The simulator's fixed seeds no longer reached `fs.deferred_truncations`, which had needed a coincidence. The workload now truncates 30% of its fragmented
  files, and reaches it 12 times. No seed had failed.
- Rule `log` of the history checker (bug 240) had a second reader. It exempts one message, and only during a lock server's injected fault and a lease after it.
- Both `AbsentNodeTest` cases now end by killing their cluster, so they no longer check a clean shutdown.
- The three `ReusedInodeNumberTest` cases restart the lock server in their set-up. They were not run against their original bug afterwards.
- The fixture of `FullOrphanTableTest` (5dae65c) had a second reader. It adds two assertions and removes none.
