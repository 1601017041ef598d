# 111: a change of attributes on another node stalls appends for a second

**Found by** an independent tester of the last fixes.

**Symptom.** No fault. One node appended 100 bytes at a time. On another, a user other than the owner called `futimens` on the
open file every 3 ms. In 8 s, 7 of 155 appends took over 1 s each. f7b7a14 made 1,859 appends with no stall, so this is a regression.
The owner's `futimens` followed by `fsetxattr` has the same effect, and neither has it alone. No record was lost or misplaced,
and `sendfile` saw every append that had returned.

**Cause.** From reading: such a call checks permissions, and so sends GETATTR, while it holds `i_rwsem`. The reply waits in
`KernelSize::raise_size` for a store. After a reply to SETATTR, that store waits for an update, which needs `i_rwsem`.
`kKernelLockTimeout` ends the cycle.

**Fix.** `lseek` to the end had the same cycle, and then returned an old size.

- A GETATTR with a handle is that of `lseek`. It holds `i_rwsem`, so it confirms the last reply itself.
- For any other GETATTR that would have to wait, the node reads the system call from procfs. Only a `stat` waits, with no timeout.
- The kernel is made to ignore a smaller size in a LOOKUP or `stat` reply, which could cross a later append. That was found by reading.
- The node sends one store at a time, and each SETATTR reply follows the stores of larger sizes. A short fill no longer lowers the size
  during a `chmod`. That ends the [stalls of a truncation](99-truncation-keeps-old-size.md) beside `chmod` and `sendfile`.

**Test.** With the first two changes disabled, `PageCacheTest.PermissionChecksUnderTheInodeLockDoNotStallRemoteAppends` counted 120
timeouts, and `SeekToTheEndAfterAModeChangeFindsEachRemoteAppend` got an old size. The tester's script made 891 and 599 appends in its
two cases, with no stall. `RemoteTruncationAfterGrowthReachesSendfileDuringModeChanges` now runs 200 rounds instead of 50.

**Cost.** A read of procfs for a GETATTR that races both a local change of attributes and a remote append.

**Still open.** A hidden caller's permission check cannot be told from a `stat`. After a truncation it still ends by the timeout
(`KernelFileStateTest.PermissionCheckAfterAHiddenTruncationStallsNoAppend`), because only `i_rwsem` shows that the kernel has finished zeroing pages.
So does that of a caller that the node may not trace. A change of the size still stops waiting for a kernel
whose `i_rwsem` is held for seconds: without that timeout, a truncation of a file with dirty pages could deadlock two nodes.

**Failed attempts and wrong guesses.** None.

## Independent check

The original trigger stalled none of 839 appends. Model loads with concurrent `stat`, `lseek`, `chmod` and `sendfile` had no stall or wrong result in
1,870 rounds. `lseek` [could still block a short fill](134-seek-blocks-short-fill.md).

The new test was weaker than the expected failure that it replaced: it accepted four timeouts of 1 s, and omitted the other user's `futimens`.
Both are [restored](test-review.md).

## Callers outside the PID namespace

The store waits only for proof that the kernel has applied the last reply to SETATTR. For such a caller's change without a size, the node now also accepts
the reply's ctime in the kernel's cache, which it reads without `i_rwsem`. The kernel is made to ignore every other reply meanwhile, so no other can deliver that time.

**Test.** `PageCacheTest.PermissionChecksOutsideThePidNamespaceDoNotStallRemoteAppends` is the former expected failure, with four concurrent readers
and the node's count of timeouts. That expected failure no longer showed in 10 runs. On a62285d the new test also found a wrong answer: after the timeout,
`fstat` showed a record that `sendfile` and a mapping could not read yet.

**Cost.** One more update of the size if a `stat` or lookup follows such a change.

A remote `chmod` [still caused the stall](204-remote-chmod-stalls-appends.md).

**Not built.** Answering every hidden GETATTR at once would let `stat` show a size that a mapping cannot reach yet.

**Independent check.** Hidden changes of times, mode, owner and extended attributes stalled none of about 760 appends, and `stat` showed no unreadable size, until a remote `chmod` was added (204).

## io_uring

Callers outside the PID namespace, and changes by those that may not be traced, are now [refused](../unidentified-callers.md). That was expected to end the bug, and did not:
`fsetxattr` by an io_uring worker after a `futimens` stalled a remote append at once. A worker has no system call in procfs, but it has a kernel stack.
If that contains `fuse_permission`, the GETATTR is answered without waiting for the store, as it is for an ordinary caller. That covers 32-bit programs too.
`fuse_getattr` would be the more direct frame, but it can end in a tail call.

`IoUringLimitTest.AttributeChangeAfterATruncationStallsNoRemoteAppend` counted timeouts without the change, and none in 1,800 appends with it.
