# 110: a permission check uses the mode from before a remote `chmod`

**Found by** an independent tester of the last fixes.

**Symptom.** No fault. One node alternated `chmod` and `utimensat` on a directory. On another, one process read its ACL in a loop,
and two others used a descriptor of it. Of the calls that overlapped no `chmod`:

| Call | Wrong results | Without the ACL reader | f7b7a14 |
| --- | --- | --- | --- |
| `faccessat` | 11 allowed and 10 denied, of 5,781 | 0 of 9,915 | 1 of 4,627 |
| `openat` of `.` | 25 denied, of 6,470 | 0 of 9,591 | 0 of 2,989 |

With four concurrent callers, `faccessat` on a file was wrong in 8 of 27,433 calls without an ACL reader.
No `open` wrongly succeeded, and no call by a full path was wrong.

**Cause.** From reading: the kernel discards an attribute reply that an invalidation or another reply has overtaken,
and then checks its cached mode. After each read of an ACL, `AclInvalidator` invalidates the inode before its next change.

**Fix.** `AclInvalidator` is deleted, which reopens half of [58](58-directory-attributes-and-acls.md). With the ACL reader, the
tester's script then had no wrong result in 16,635 calls, and so did its test, which had shown the bug in 10 of 10 runs.

**Failed attempt.** Taking the inode's lock before each watch, so that it would not invalidate at once, raised the wrong results from 0.6% to 2.8%.

**Test.** `BusyDirectoryTest.PermissionCheckUsesTheNewModeWhileTheTimesChange` now has an ACL reader.

**Wrong guess.** The case of four callers was expected to remain. It then had no wrong result in 65,282 calls, and a test with eight callers had none in five runs.
It was then closed too early.

**Reopened.** A second reader gave the regression test two checking threads and 1,200 steps. At a load average above 100,
4 of 8 runs failed. In three, `faccessat` succeeded after a remote `chmod` had removed the permission. The likely cause, not confirmed: one thread applies a reply
from before the `chmod` after another has sent its request, so the kernel discards the newer reply.

## The second fix

A LOOKUP or GETATTR reply with a new mode or owner waits until the kernel has them (`src/fuse/kernel_permissions.h`).
A helper thread calls `statx`. The node answers its GETATTR with the kernel's own size and mtime and the new permissions, and the helper
repeats that until the kernel's cached attributes show them. The kernel then discards every earlier reply. No kernel lock is taken,
so the caller may hold `i_rwsem` or be hidden from procfs. A `chmod` of an inode without an ACL sends no further message.

**Test.** `KernelPermissionsTest.ConcurrentChecksOfAClosedFileUseTheNewMode` failed on 55789ad.
`CheckUsesTheNewModeWhileTheAclIsBeingRead` is the former expected failure with eight checking threads instead of two. It passed its one run on 55789ad.
The tester's scripts had no wrong result in 1,528 calls on a directory and 6,905 on a file, which is too few to show much.
Under load, both tests later passed 13 of 13 runs without the fix. `CheckWhoseReplyIsDiscardedUsesTheNewMode` needs no race: while the node is paused,
a write that fails in the kernel overtakes the check's request. It fails if the reply does not wait for the helper.

**Cost.** Two threads and a few requests, once for each kernel inode after a remote change, a hidden caller's change or a restart. It was not measured.

**Wrong guesses.** The first version took a thread that procfs does not show for one that had processed its reply to SETATTR.
`UnidentifiedCallerGetsTheNewModeDuringLocalWrites` failed in 2 of 12 runs. The first version also ran the helper for the root of every new mount.
When only a bind mount remained, the helper waited for its own update while it opened that mount, which hung `RestartTest.BindMountOutlivesTheNodeProcess`.

**Limits,** by reading and without a test. The helper needs a path to the mount, and `CAP_DAC_READ_SEARCH` unless the inode is the root or an open file.
Otherwise the old race remains. A delayed reply to a hidden caller's SETATTR can restore an old mode until the next reply that the kernel accepts.

**If the helper cannot reach the mount,** as after `umount --lazy` or below another mount, the node used to record the new mode as delivered and reply. The request now fails with EIO, and the next one tries again.
Inodes whose mode and owner are unchanged stay usable, except after a restart of the node's process, which no longer knows what the kernel has.
`UnreachableMountTest.ChangedModeGivesEioUntilTheMountIsReachable` fails on 8ce94b6.
