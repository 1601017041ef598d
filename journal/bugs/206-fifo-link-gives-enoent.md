# 206: `link` of a FIFO or socket gave ENOENT

**Found by** an independent tester of the fixes of names and moves. It was a regression of the fix of [20](20-several-kernel-inodes.md).

**Symptom.** With no fault, four processes on one mount linked and unlinked names of one FIFO. 8% of the `link` calls gave ENOENT. It also showed on 6.1 and 6.12.

**Cause.** All names share one kernel inode. A LOOKUP or GETATTR reply set its link count to 1 after the volume's unlink, the kernel's own decrement for that
UNLINK made it 0, and `vfs_link` refused.

**Fix.** Once two names have shared a node ID, every reply that no caller sees has a link count of 65,000, unless the file is removed. A GETATTR reply has the true count
for `stat`, and a preceding invalidation keeps the kernel from caching it.

**Test.** `SpecialFileTest.LinkSucceedsWhileOtherNamesAreRemoved` failed without the fix. `WatchReportsTheRemovalOfTheLastName` guards the eviction of such an inode.
The original script passed with a FIFO and with a socket.

**Cost.** For such a file, `statx(AT_STATX_DONT_SYNC)` shows 65,000 links, and `IN_DELETE_SELF` waits for the node's eviction of the inode.
If the node has failed to update the file's cached permissions, as it does without capabilities, GETATTR replies are cached again, so that a `chmod` takes effect.
From reading, a concurrent `stat` can then still cause the error.

**Failed attempts and wrong guesses.** None.
