# 725: the node's helper threads need its mount, and keep it busy (open)

**Found by** independent testers. [110](110-permission-check-uses-old-mode.md) and [141](141-eviction-keeps-mount-busy.md) have the failed attempts, and had settled both cases as limits.

**Symptom.** If no path leads to the mount, as after `umount --lazy`, a remote `chmod` or `chown` makes lookups and `stat` of that file give EIO. `umount2` of an unused mount sometimes gives EBUSY, which `umount` hides by retrying.

**Cause.** The node updates the kernel's inodes by system calls on its own mount. They need a path to it, and hold a reference meanwhile.

**Tests.** `UnreachableMountTest.RemoteChangeOfTheModeFailsNoLookup` is an expected failure; it had required the EIO. The two cases of `BusyMountTest` had been deleted, and are expected failures again.
