# 29: races fail for callers that the node cannot inspect

**Found by** an independent tester of faults.

**Symptom.** By io_uring or from another PID namespace, racing `link` and `mkdir` gave ESTALE, racing writes gave EINTR, and `RWF_NOAPPEND` writes landed at the end.

**Cause.** A request lacks the call's flags and its restart count, which the node reads from procfs.

**Open.** Writes by io_uring, and writes and names from outside the PID namespace.

**Expected failure.** `RacingIoUringTest`, `RacingPidNamespaceTest`.

## Which callers are affected

A request has the caller's ID in the PID namespace of the process that mounted, which includes every namespace below it. A program in a
container is therefore identified by a node on the host. Only a node in a container has callers with ID 0. Twelve processes on two nodes, 10 s each:

| Load | Callers in a container | Nodes in containers |
| --- | --- | --- |
| Write a temporary file, and rename it onto one of two names | 2,052 renames, no error | 1,006 renames, no error |
| The same, with consumers that claim by rename | 1,428 claims, no ESTALE | 1,043 claims, no ESTALE |
| Locking by `mkdir` | 6,150 calls, no ESTALE | 1 ESTALE in 3,685 |

A lookup without a thread ID is restarted only if a name that such a caller has looked up has become absent on another node, or changed
between file and directory. The first load does neither. With consumers, a rename that is restarted twice remains possible. `HiddenCallerTest` has the first and the last load.

## Writes of 32-bit programs: fixed on x86

The node now translates the numbers of their write calls too. `HiddenCallerTest.WritesOfA32BitProgramAtTheEndGiveNoEintr` saw EINTR without that.

## Names by io_uring: fixed

A worker has a thread ID, so the order of its requests identifies a rename's target. Only the flags are unknown. If the source has changed,
the guard now looks both names up again. It reports ENOENT if one is absent, and the target if both exist at one time. Only a change between
file and directory still restarts the rename, and two in one call fail it. `link` and `mkdir` are never restarted. The cost is three lookups
for a rename that loses a race.

`RestartedCallTest.RenameOfAContestedNameByIoUringGivesNoEstale` saw ESTALE without the fix. The tester's three cases for names pass by io_uring.

## Names from outside the PID namespace: open

The same cases gave ESTALE in 112 of 3,042 `link` and `mkdir` calls, and 15 of 2,572 claims. Take LOOKUP(s), a remote rename of s to t that
returns, a GETATTR of the parent, and LOOKUP(t), all with thread ID 0. No reply to the last suits all of its possible senders:

| Sender | Wrong reply |
| --- | --- |
| `renameat2(s, t, RENAME_NOREPLACE)`, with another caller's GETATTR | The entry: `do_renameat2` returns EEXIST |
| `unlink(t)`, begun after the remote rename | ENOENT |
| `mkdir(t)` | ESTALE: `do_mkdirat` returns an error of `filename_create` without `retry_estale` |

The node would have to delay the remote rename until the parent is unlocked. It does so for a limited time, because the lock's holder can be
waiting for that rename.

## Independent check

The change was read, and the load of `16-racing-moves-estale.md` showed no new error for ordinary callers.
No independent load used io_uring or another PID namespace.

In a later check, a 32-bit program's `write` and `writev` at the end of a file that another node extended gave no EINTR in 1,800 calls. On a62285d, all 148
runs of that program ended with EINTR. Its appends from two nodes were whole.

## Verdicts

- Callers outside the PID namespace are [refused](../unidentified-callers.md).
- EINTR of a write by io_uring is legal. `IoUringLimitTest.WriteThatGetsEintrHasWrittenNothingAndCanBeRepeated` provokes it, and checks the file after each.
- `RWF_NOAPPEND` is a limit. `fuse_write_flags` (`fs/fuse/file.c`, Linux 6.1 and 6.12) sends the descriptor's flags and the two of syncing, but not `IOCB_APPEND`.
  A refusal would fail every racing append by io_uring. `RacingWriteWithNoAppendLandsOnceAtItsOffsetOrAtTheEnd` has what still holds.
- ESTALE of a rename is legal: `RenameGuard` gives it to a LOOKUP, so no RENAME is sent. `ChangingSourceTest` provokes it, by blocking the target's lookup in both attempts. Three loads gave none: exchanges of the source
  with a directory (900 renames), of the source with the target (3,000), and of both with new inodes of alternating types (3,000). The last is
  `RenameWhoseSourceKeepsChangingItsTypeChangesNothing`.
