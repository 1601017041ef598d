# 25: the new owner's `fchmod` gives EPERM

**Found by** an independent audit of the documents.

**Symptom.** It fails on a descriptor that was open before another node's `chown`.

**Cause.** `setattr_prepare` compares the caller with the owner that the kernel last saw, and sends no request first.

**Open.** In Linux 6.1.197, 6.12.124 and upstream commit b2128290c299, `fuse_setattr` and `fuse_do_setattr` (`fs/fuse/dir.c`)
reach `setattr_prepare` without a request for a `chmod`. The call already fails, and changes nothing. Two fixes are conceivable, and neither has been tried:

- Mounting without `default_permissions` sets `ATTR_FORCE`. The node would then make every permission check alone,
  but cannot learn the groups and capabilities of an io_uring worker or of a caller outside its PID namespace.
- A `chown` could wait until every mount that has the file open has run `fstat` on it. An invalidation is not enough:
  `fuse_reverse_inval_inode` leaves the owner as it is. A paused node would still be wrong.

**Expected failure.** `KernelInodeTest.NewOwnerCanChangeTheModeAfterARemoteChown`.
