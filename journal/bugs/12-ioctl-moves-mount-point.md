# 12: a preloaded rename moved a mount point

**Found by** an independent tester of real programs.

**Symptom.** An unprivileged rename through the preload library moved or replaced a file that was a mount point, and detached the mount. The system call gives EBUSY.

**Cause.** The node took a GETATTR from the calling thread as proof that no mount covered the name. `fstat` of a descriptor that was opened before the mount sends one too.

**Fix.** That inference is deleted. The node reads the caller's `mountinfo`, and declines unless it shows exactly one mount of the
filesystem, with none inside it. It also declines in a chroot, in another user namespace and for a caller that procfs does not
show, where that table proves nothing. The library then makes the system call.

**Test.** `RenameIoctlTest.MountPointStaysBusyAfterFstatOfTheCoveredFile` failed before. The test of a caller outside the node's
PID namespace now expects the system call.

**Cost.** Each ioctl reads `mountinfo`. Callers with bind mounts of the volume, as many sandboxed services have, get the system call's speed.

**Not chosen.** Ignoring GETATTR with a file handle: `fstat` sends none.
