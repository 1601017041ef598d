# After a rejoin, a walk missed the mount below a moved directory

## Found by

An independent tester of the core.

## Symptom

A directory was renamed while a node with a mount below it was paused or restarting. The first create through the new
name went to the covered directory, and the mount then hid the file: 10 of 10 restarts, and 8 of 10 pauses.

## Cause

Walks waited until each directory's watch had its lock again (118), but not until the dentry had moved. After a restart they
did not wait at all. The walk gave the directory a second dentry, which has no mounts.

## Fix

After a rejoin or restart, a path walk waits until each known directory has been checked once. Other requests do not
wait, because their callers may hold a lock that the helper needs. So a caller without a readable stack can still miss
the mount, which is listed under 59.

## Test

`ReusedDirectoryNameTest.FirstWalkAfterAFaultReachesTheMountBelowAMovedDirectory` gave ENOENT after both pauses on
55789ad; its restarts passed there. The original case passes with both faults.

## Cost

Walks wait for one more lookup of each known directory after a rejoin.

## Failed attempts and wrong guesses

None.
