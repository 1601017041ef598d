# 20: one file has several kernel inodes

**Found by** independent testers of the mount and of real programs.

**Symptom.** Through a hard link, a socket refused connections, a FIFO gave ENXIO, and a running program could be truncated.

**Cause.** The node gives each name its own node ID, and the kernel keeps that state in its inode.

**Open.** No fix has been attempted.

**Expected failure.** `KernelInodeTest`.
