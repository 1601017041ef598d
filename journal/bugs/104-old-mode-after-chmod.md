# Permission checks used the mode from before a chmod

## Found by

An independent tester of the directory fixes, who also wrote this fix. Nobody else has checked it.

## Symptom

One node alternated `chmod` and `utimensat` on a directory. On another, four processes of a user other than
the owner called `faccessat` on a descriptor. Of 22,831 calls that overlapped no `chmod`, 928 were wrongly
allowed and 892 wrongly denied. f7b7a14 had none in 21,871.

## Cause

Each such check reads the ACL, so the fix of `58-directory-attributes-and-acls.md` invalidated the kernel's
inode before every change. That discards all pending attribute replies, which were waiting for those changes.
The kernel thus missed the new mode several times in a row.

## Fix

Only a `getxattr` call starts the invalidation, and a permission check does not. Callers outside the node's
PID namespace count as permission checks for the access ACL.

This undoes a part of the earlier fix, because a wrong permission check is worse: `fgetxattr` can again return
an old ACL that a permission check has read
(`KernelDirectoryStateTest.DescriptorHasNoOldAclFromAPermissionCheck`). A program that reads the ACL in a loop
during such changes can probably still cause the old mode; that was not tried. An exact fix needs a lock that
only a change of the ACL or the mode revokes.

## Test

`BusyDirectoryTest.PermissionCheckUsesTheNewModeWhileTheTimesChange` saw EACCES without the fix. The original
case had no wrong result in 21,696 calls on a directory and 45,417 on a file. On a file, f7b7a14 had 25 in
107,181, so concurrent checks have another, rarer race.

## Cost

A read of procfs for each GETXATTR of an access ACL.

## Failed attempts and wrong guesses

Taking the inode's lock before the watch avoided immediate invalidations, but the error rate stayed as high in
a simultaneous comparison.

## Later

The race on files and the old ACL ended with the second fixes of [110](110-permission-check-uses-old-mode.md#the-second-fix) and [58](58-directory-attributes-and-acls.md#the-second-fix).
