# 174: a mount hung if its original path no longer led to it

**Found by** an independent tester of restarts, and by `RestartTest.BindMountOutlivesTheNodeProcess`. It was never released.

**Symptom.** Only a bind mount was left, or the mount point's parent had been renamed. After a restart of the node process, or a remote `chmod` of that mount's root, calls hung.

**Cause.** A reply waits for the [update of the kernel's permissions](../kernel-permissions.md). Without the original path, the update's helper opens the mount, and the permission check of that open waited for the same update.

**Fix.** Requests of the node's own threads do not wait for an update.

**Test.** `MovedMountPointTest` and both cases of `SoleBindMountTest` were still blocked after 60 s without the fix. They passed 32 of 32 runs with it, and the original case passes.

**What remains.** A node that is stopped unmounts only its original path. The moved mount gives ENOTCONN until it is unmounted.
