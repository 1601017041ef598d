# A killed `rmdir` or `rename` detaches mounts on Linux 6.1 and 6.12

## Found by

An independent tester of the clients, on Debian 12's own kernels.

## Symptom

A process got SIGKILL during an `rmdir` of a directory that was not empty. A mount below the unchanged directory was
gone, in about 1 of 10 rounds of three kills. Linux 7.3 did not show it.

## Cause

A fatal signal removes a request that the node has not read yet, with EINTR. `fuse_rmdir` and `fuse_rename_common` then
invalidate the dentry.

## Fix

None is possible in the node, which never sees that request, so this is a limit. In Linux 6.1 and 6.12, `request_wait_answer` (`fs/fuse/dev.c`)
withdraws a request that has `FR_PENDING`, and `fuse_invalidate_entry` (`fs/fuse/dir.c`) calls `d_invalidate`.

## Test

`DirectoryLimitsTest.KilledRemovalLeavesTheDirectoryButCanDetachTheMountsBelow` kills the caller while its RMDIR is queued for a paused node.
It expects an unchanged directory, and up to Linux 6.12 a detached mount. It passes on 6.1 and 7.3.

## Cost

None.

## Failed attempts and wrong guesses

None.
