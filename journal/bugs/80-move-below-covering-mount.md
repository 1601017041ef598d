# A moved directory gave ESTALE below a covering mount

## Found by

An independent tester of the clients.

## Symptom

With a directory of the volume bind-mounted onto itself, every relative call in a working directory below it
failed with ESTALE after another node had moved that working directory. The same happened after a lazy
unmount.

## Cause

The helper thread's walk stopped at any mount. Every permission check of a directory that could not be
followed then failed, with or without `..`.

## Fix

After EXDEV the helper walks through a detached copy of the mount, which has no mounts below it. If it has no
path at all, only calls that may take `..` fail, and at once. Those are calls with `..` in a path, with a
symbolic link of the volume, or with arguments that the node cannot decode.

## Test

Without the fix, `PrivilegedMoveTest.WorkingDirectoryFollowsItsMoveBelowABindMountOfItsAncestor` saw the old
path, and `OnlyTheParentIsUnavailableIfTheMountCannotFollow` saw ESTALE for a plain `mkdirat`. Both original
cases pass.

## Cost

After a lazy unmount, each walk through such a directory starts a helper thread.

## Failed attempts and wrong guesses

None.

## Independent check

The original case with a bind mount passes. Nothing else was tried.
