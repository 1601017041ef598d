# 25: the new owner's `fchmod` gives EPERM

**Found by** an independent audit of the documents.

**Symptom.** It fails on a descriptor that was open before another node's `chown`.

**Cause.** `setattr_prepare` compares the caller with the owner that the kernel last saw, and sends no request first.

**Fix.** A change of the owner or group is broadcast to every node that knows the inode (`src/fs/permission_subscriber.h`). Each mount that
has it open runs the [update of 110](110-permission-check-uses-old-mode.md#the-second-fix) before the `chown` returns, and again after each change of the view.

**Test.** `KernelPermissionsTest.NewOwnerCanChangeTheModeAfterARemoteChown` and `RejoinDeliversAMissedOwnerAndAcl` failed on 55789ad. The original case passes.

**Cost.** A round trip for each `chown` of an inode that another node knows, and a lock handoff if it is open there. If that node is paused, the call waits for its fence.

**A limit: the paused node.** In Linux 6.1.197, 6.12.124 and upstream commit b2128290c299, `fuse_setattr` and `fuse_do_setattr` (`fs/fuse/dir.c`)
reach `setattr_prepare` without a request, so a paused node can neither answer the call nor delay it. The call fails and changes nothing.
`KernelPermissionsTest.PausedNodeRefusesTheNewOwnerUntilItHasRejoined` shows that.

**The second fix.** The kernel sends no request when it opens a FIFO or an `O_PATH` descriptor, so a `chown` now updates every kernel inode
of the file, open or not. That was first rejected because the helper keeps an idle mount busy for a moment, as in
[141](141-eviction-keeps-mount-busy.md). A repeated `umount` is the smaller harm.
`KernelPermissionsTest.NewOwnerCanChangeTheModeOfAnInodeThatTheNodeHasNotOpened` gave EPERM on 8ce94b6.

A change of the view refreshes only open inodes and FIFOs, because refreshing all would make a rejoin cost a lock for each known inode.
After a missed `chown`, an `O_PATH` descriptor therefore keeps the old owner until its next `fstat` or lookup.

**Not chosen.** Mounting without `default_permissions` sets `ATTR_FORCE`. The node would then make every permission check alone,
but cannot learn the groups and capabilities of an io_uring worker or of a caller outside its PID namespace.
