# 658: the watch of a removed directory stays silent

**Found by** an independent tester.

**Symptom.** After `rmdir`, `mkdir` and a delivery, `tandemfs watch` neither printed an event nor exited.

**Cause.** A watch follows an inode, and no event concerned that inode itself.

**Fix.** The node that removes or replaces a watched directory reports a loss, which causes a rescan. Before a node queues the rescan of an announcement, it reads the directory's link count, and ends the watch with ENOENT if that is 0.
A new kind of event was rejected: it would change the protocol, and would be lost with a failing writer, so each rescan would need the check anyway.

The first version made the check in the reader's request. An independent tester found that a read then ignored its timeout and signals while the node stalled.

**Test.** `WatchTest.RemovalOfTheDirectoryEndsTheWatch`, `PendingRescanIsReadWhileTheNodeStalls`.

**Cost.** One read of the inode for each rescan. The removals of the directory's last names can be replaced by the error.
