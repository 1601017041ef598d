# 205: `sendfile` failed while a paused node held the root's lock

**Found by** an independent tester of the fixes of the kernel's page cache. The error is a regression of 7fb5e83.

**Symptom.** One node changed the times of the mount's root and was paused, with a lease of 20 s. Another appended to a file, which took 1 s.
On Linux 7.3, `sendfile` of that file on a third node gave EINTR after 13 s. On a62285d it returned the data after the same time.

**Cause.** Each update and read of the kernel's size checks the root's permissions, and so waited for the paused node. The short fill counted as blocked,
although it had never seen too large a size. Since the fix of [123](123-zeros-during-local-truncation.md), that fails the last page too.

**Fix.** After a read of the size has timed out, the fill succeeds if the recorded bounds show that the kernel's size is not larger, and no change is in progress or unconfirmed.

**Test.** `PausedRootHolderTest.SendfileOfAGrownFileSucceeds` failed without the fix. In the tester's script, `sendfile` now returns the data after 1 s.

**Cost.** None.

**Still open.** The append still waits for 1 s (`PausedRootHolderTest.AppendDoesNotWaitForTheRoot`). By reading, the fill still fails after 13 s if the kernel's size may be larger,
after a truncation or another append. No fix was attempted: the node's own threads would need the root's attributes without its lock.

**Independent check.** The original case passes with the fix.

**Second fix.** `open_by_handle_at` refuses an `O_PATH` descriptor, so each helper thread opens the root, which sends GETATTR, OPENDIR and, unless the node's user owns it, GETXATTR for the ACL.
The node's capabilities pass that check under any mode, so the three are now answered without the lock (`fuse/node_opener.h`):

| Request | Answer |
| --- | --- |
| GETATTR | An invalidation, which makes the kernel discard the reply, and then empty attributes |
| GETXATTR | EACCES, after which `generic_permission` checks the capabilities. The kernel caches no error |
| OPENDIR | Success |

Replying with the last attributes was rejected, because they could race with a newer mode. A descriptor that stays open would make `umount` fail. While an update of the root's own mode is pending,
GETATTR takes the lock as before, since each invalidation would defeat that update's compare-and-swap.

`PausedRootHolderTest.ChangesOfTheSizeDoNotWaitForTheRoot` replaces both tests, adds a truncation and another owner, and fails on 8ce94b6.
