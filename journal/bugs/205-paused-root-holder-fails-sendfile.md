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
