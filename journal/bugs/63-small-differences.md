# 63: five small wrong answers

**Found by** several independent testers.

**Symptom.** A remote truncation did not end a rename's EIO. `F_SETLEASE` ignores other nodes. An invalid pointer crashes the preload library. `remount` needs an fstab entry. With the block server paused, `umount` blocks or exits 0.

**Cause.** The first came from buffered writes. The others are separate.

**Fix.** The first ended with [3](03-rename-publishes-partial-file.md).
- The library lets the kernel read each path first, by a `symlinkat` that cannot succeed.
- Without an fstab entry, mount(8) looks for `mount.fuse.tandemfs`, which is now installed as a link to the helper.
- The umount helper no longer canonicalizes the mount point, which sent a request. It exits with 32 unless the node exits with 0.
  umount(8) itself may still wait for the cluster before it runs the helper, unless it has `-c`.
- Two leads: `config=` no longer resolves symbolic links, and `status` resolves host names before its timeouts start.

**Test.** Without the fixes, `PreloadLibraryTest` saw SIGSEGV, `MountHelperTest.UnmountSucceedsOnlyIfTheNodeLeaves` blocked for 60 s,
`KeyFileIsRelativeToASymbolicLinkToTheConfiguration` could not mount, and `RemountNeedsNoFstabEntry` found no helper.
`HostNameTest.FirstConnectionUsesAnEarlierLookup` covers the function that `status` calls. The testers' scripts for the pointer and for `umount` pass,
but the second kills the helper after 5 s, before its answer. That for `remount` does not install the helpers, and was not rerun.

**Cost.** Two system calls for each preloaded rename. `umount` also exits with 32 if a bind mount keeps the node running.

**Open: `F_SETLEASE`.** `fs/fuse` has no `setlease` operation in Linux 6.1.197 or 6.12.124, so `fs/locks.c` calls `generic_setlease`, which decides
from the local inode's open counts and sends no request. In upstream commit 637315cb400e, `fuse_file_operations` names `generic_setlease` itself,
under no condition. The test shows the same behaviour on 7.3. The node could make it fail only by
keeping every open file open for writing itself, which would prevent every `execve`. The sysctl `fs.leases-enable = 0` makes it fail on the whole machine.

**Expected failure.** `KernelInodeTest.ReadLeaseIsRefusedWhileAnotherNodeCanWrite`.

## Independent check

Half of the renames in the load of `16-racing-moves-estale.md` used the preload library, and gave only errors that a local disk has.
The changes of the mount helpers were only read.

## Verdict: a limit

`vfs_setlease` (`fs/locks.c`, Linux 6.1 and 6.12) calls `generic_setlease` for every FUSE file.
`CallLimitTest.ReadLeaseConsidersOnlyItsOwnMount` replaces the expected failure.
