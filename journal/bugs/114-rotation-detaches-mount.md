# A rejoin detached mounts after a cycle of renames

## Found by

An independent tester of the directory fixes, who also wrote this fix. Nobody else has checked it.

## Symptom

Three directories traded names while a node was paused. After its rejoin, the mount below one of them was
gone, also on f7b7a14.

## Cause

Each dentry's move waited for the next one's. Only a cycle of two was followed by an exchange. After the
timeout, one dentry replaced another.

## Fix

After that timeout the helper exchanges the two dentries, which shortens the cycle by one.

Still open: a directory that takes the name of its former ancestor cannot be exchanged with it, and detaches
the mounts below that (`KernelDirectoryStateTest.MountSurvivesAnInversionOfAncestryOnAPausedNode`). Moving the
replaced dentry to a private name first may cover it; that was not tried.

## Test

`PrivilegedMoveTest.MountsSurviveARotationOfNamesWhileTheNodeWasFenced` lost mounts without the fix, and the
original case passes. Random nested moves during nine pauses still lost 3 of 6 mounts.

## Cost

None.

## Failed attempts and wrong guesses

None.
