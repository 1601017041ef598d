# 725: the node's helper threads needed a path to its mount, and kept it busy

**Found by** independent testers. [110](110-permission-check-uses-old-mode.md) and [141](141-eviction-keeps-mount-busy.md) have the failed attempts, and had settled both cases as limits.

**Symptom.** If no path led to the mount, as after `umount --lazy`, a remote `chmod` or `chown` made lookups and `stat` of that file give EIO. The kernel's sizes only rose, and `..` of a moved directory gave ESTALE.
`umount2` of an unused mount sometimes gave EBUSY, which `umount` hid by retrying.

**Cause.** The node updates the kernel's inodes by system calls on its own mount. They needed a path to it, and held a reference meanwhile.

**Fix.** `fuse_get_tree` (`fs/fuse/inode.c`) returns the existing superblock for a descriptor of `/dev/fuse` that has one. Each helper now makes a private mount of it with `fsopen` and `fsmount`.
That replaces the search for a bind mount, and three uses of `open_tree`.

**Tests.** These failed without the fix: three of `UnreachableMountTest`, `PrivilegedMoveTest.ParentFollowsAMoveIfNoPathLeadsToTheMount`, `DirectoryCacheTest.RemovalRevokesTheEntryIfNoPathLeadsToTheMount`,
and `BlockedHelperDoesNotFailAnUnmount` and `RemoteUnlinksOfWatchedFilesDoNotFailAnUnmount` of `BusyMountTest`. A covered mount was how tests made the helpers fail. Three further cases of `UnreachableMountTest` now do that by `RLIMIT_NOFILE`. The ESTALE of `..` after a failed move has no test.

**Cost.** Making the mount takes 26 µs. Closing it takes 255 µs for an expedited RCU grace period, which interrupts the machine's processors, but follows the helper's result.
`umount` can return while a helper still has its mount, and the node then ends with that helper. Appends and `fchown` with the file open on another node showed no difference beyond the noise of a loaded machine.

**Failed attempts and wrong guesses.**
- A private mount only where no path leads to the mount, or a clone was used before, costs nothing and ends the EIO. But 6 of 12 runs of the two racing tests still gave EBUSY, against none.
- The first version passed the node's descriptor of the device, which helper threads close at their start. They now borrow it with `pidfd_getfd`, and close it before their first request.
- One EBUSY remained in three runs with the fix, and none in six in a mount namespace of their own. So it was probably another program's, and the racing tests permit two.
- At first a helper closed its mount before it returned. The median of those appends rose from 2.9 to 3.4 ms to 3.6 to 4.4 ms. Worse, a blocked fill gives up only after 200 polls by a helper: under the load of [766](766-truncation-misses-busy-kernel.md),
  the longest call rose from 3.7 s to 7.9 and 10.7 s, which no test showed. With the close at the thread's exit it is 3.7 and 4.1 s.
