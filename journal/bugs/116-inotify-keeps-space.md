# 116: an inotify watch kept a removed file's space

**Found by** an independent tester of the core.

**Symptom.** One node watched a closed file and another unlinked it. The empty volume gave ENOSPC until the watch ended.

**Cause.** A watch keeps the kernel's inode until a dentry is dropped while `i_nlink` is 0. The node evicted the dentry, but the
kernel's link count was still 1, so FORGET never came.

**Fix.** If an unlinked inode survives its eviction without being open, a helper thread opens it by handle, calls `fstat` and closes it.
The watcher gets `IN_DELETE_SELF`.

**Test.** `UnlinkedNodeEvictionTest.InotifyWatchDoesNotKeepTheSpaceOfARemovedFile` failed without the fix. The original case passes, also with a hard link.

**Cost.** 20 ms more for each batch of evictions.

**Failed attempts and wrong guesses.** `FUSE_NOTIFY_DELETE` clears the link count, but was not tried: it needs a dentry, which a watch does not keep.

**Independent check.** The original case passes. The helper thread caused [141](141-eviction-keeps-mount-busy.md).

## Nodes without capabilities

`open_by_handle_at` needs `CAP_DAC_READ_SEARCH`, so such a node kept the bug. It now reads a regular file's attributes through the private
directory of `SizeChannel`, which needs no capability. `UnprivilegedEvictionTest.InotifyWatchKeepsNoSpaceOnANodeThatCannotOpenHandles`
failed without that. `SpaceOfAWatchedFileCanBeAllocatedRightAfterItsRemoval` is the former expected failure, which allows no wait.

The helper uses the mount itself for that `statx`, which is part of 141. A watch on another type of file still keeps its inode on such a node.

In an independent check without `CAP_DAC_READ_SEARCH`, all 280 watches of remotely removed files got `IN_DELETE_SELF` during deliveries, and none of 40 did on
a62285d. On a full volume, an allocation right after the removal succeeded 10 of 10 times, and never on a62285d.
