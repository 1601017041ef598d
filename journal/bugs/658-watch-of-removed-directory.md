# 658: the watch of a removed directory stays silent

**Found by** an independent tester.

**Symptom.** After `rmdir`, `mkdir` and a delivery, `tandemfs watch` neither printed an event nor exited.

**Cause.** A watch follows an inode, and no event concerned that inode itself.

**Fix.** The node that removes or replaces a watched directory reports a loss, which causes a rescan. Before a node delivers any rescan, it reads the directory's link count, and fails with ENOENT if that is 0.
A new kind of event was rejected: it would change the protocol, and would be lost with a failing writer, so each rescan would need the check anyway.

**Test.** `WatchTest.RemovalOfTheDirectoryEndsTheWatch`.

**Cost.** One read of the inode for each rescan. The removals of the directory's last names can be replaced by the error.
