# 38: swapped `lock_servers` hung a node, and a FUSE abort gave exit code 0

## Found by

An independent tester of configuration faults.

## Symptom

A node with two entries of `lock_servers` swapped hung with an empty log. After `umount --force` of a busy mount the
node exited 0, so systemd left the dead mount in place.

## Cause

Nothing compared a lock server's id with its index in the list. The FUSE device reports ENODEV for an abort as for an
unmount.

## Fix

A node queries each lock server's id until it has seen it once, and exits with the reason on a mismatch. When a FUSE
connection ends, the node fails if a disconnected mount is still on its mount point 1 s later.

## Test

`NodeExitTest.SwappedLockServersAreAFailure` and `AbortedFuseConnectionIsAFailure` fail without the fix.
`ForcedUnmountIsNoFailure` is the control. Both original cases now see exit code 1.

## Cost

The exit after an abort takes 1 s longer.

## Failed attempts and wrong guesses

Two designs were rejected before they were written. With a check in every heartbeat, one misconfigured lock server would
end all running nodes. `FUSE_ABORT_ERROR` marks only an abort through `/sys/fs/fuse`.

## The ordering cycle

`StateDirectory=` ordered the block server after the mount of `/var/lib/tandemfs`. A `_netdev` mount follows
`remote-fs-pre.target`, which follows the block server. The unit no longer has that setting: the deployment guide
creates the directory, and a server that starts before its image is mounted fails and is restarted.
`ServiceUnitTest.StateDirectoryOnANetworkDeviceFormsNoOrderingCycle` was the expected failure. Like the original
case, it asks `systemd-analyze verify` and does not boot.

## Independent check

Both original cases gave exit code 1. The regression tests require more than the expected failures did.
