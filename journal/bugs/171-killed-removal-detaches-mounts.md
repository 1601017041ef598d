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

None is possible in the node, which never sees that request.

## Test

The expected failure `KilledRemovalTest.MountSurvivesKillsOfFailingRemovals`, which needs one of those kernels to show it.

## Cost

None.

## Failed attempts and wrong guesses

None.
