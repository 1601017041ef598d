# After a rejoin, every path walk waited for all missed moves

## Found by

An independent tester of the fix of `168-walk-misses-mount-after-rejoin.md`, which caused it.

## Symptom

Another node renamed 3,000 directories that a paused node knew. After the pause, a `stat` of an unrelated path took 10 to
13 s on a loaded machine, against 0.2 to 1.2 s before that fix. There was no mount inside the volume.

## Cause

Every walk waited until the helper thread had moved all dentries, one at a time.

## Fix

A walk waits only if the caller's or the node's namespace has a mount inside this mount.

With such a mount, the stall remains. Also, the wait ends after 5 ms while the mount itself renames or removes a
directory. Beside three processes that did so, 1 of 8 creates after a pause still went to the covered directory (59).

## Test

`ReusedDirectoryNameTest.WalkAfterARejoinDoesNotWaitForOtherMovesWithoutASubmount` holds the helper back with a blocked
`getdents`. Without the fix, the walk had not returned after 60 s. The original cases now take 0.2 and 2.3 s, and those of
168 still pass. With a submount the wait is a [limit](59-mounts-detached.md#verdict-a-limit).

## Cost

Until the missed moves are followed, each GETATTR of a directory reads up to two mount tables.

## Failed attempts and wrong guesses

None.
