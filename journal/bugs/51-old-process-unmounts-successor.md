# 51: a node's old process unmounted its successor

**Found by** an independent tester of recorded histories.

**Symptom.** After `umount --lazy` and a new mount at the same path, SIGTERM to the old process removed the new mount. Later files were synced to the local disk.

**Cause.** libfuse unmounts by path whenever its own connection is still alive.

**Fix.** The node opens the mount point, compares its device number with that of its own mount, and unmounts through that descriptor.
A node that is not root makes the same comparison and then calls `fusermount3`, which takes only a path.

**Test.** `ReplacedMountTest.DetachedNodeLeavesItsSuccessorMounted` failed before.

**Cost.** A mount that another one covers stays in the mount table, disconnected, after its node has exited.

**Independent check.** For a new tester, six cases of SIGTERM passed, as does the original script.
