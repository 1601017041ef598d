# 210: some mount points of fstab stayed mutable

**Found by** an independent tester of the fixes of restarts and mount helpers.

**Symptom.** After `umount`, a write reached the local disk if the path in fstab had a symbolic link, or the line had `x-systemd.automount` and that unit was stopped. Nothing warned.

**Cause.** Two gaps in a fix of [7](07-daemon-death-bounces-mail.md). The helper compared the resolved directory with the unresolved paths of fstab. The node skipped the root of any mount, also of autofs.

**Fix.** If no path matches, the helper resolves those of fstab's tandemfs lines. For autofs, the node reaches the covered directory through a detached clone of the parent's mount.

**Test.** `MountHelperTest.DirectoryOfAnFstabEntryWithASymbolicLinkAcceptsNoFile` failed without the fix. So did `AutomountTest.DirectoryUnderAnAutomountPointAcceptsNoFile`, in a guest on Linux 6.1.

**Cost.** That resolution waits if a tandemfs line's path leads through a stalled mount.

**Failed attempts and wrong guesses.** None.

**Independent check,** without autofs: the mount point became immutable for paths with a symbolic link and a space, backslash, `*`, non-ASCII character or extra slashes.
It stayed mutable for a line of another type or path, and without an fstab.
