# Directories with a failed lookup were never evicted

## Found by

An independent tester of the FUSE adapter.

## Symptom

After a failed lookup in each of 120,000 directories, an idle node had 297 MiB resident.

## Cause

The dentry of a missing name keeps its directory in use, and has no node that `FUSE_NOTIFY_PRUNE` could name.

## Fix

If a directory survives pruning, the node drops all unused dentries by a remount that changes no option, as it
already did on kernels without pruning. That needs `CAP_SYS_ADMIN`, so the bug remains on other nodes.

## Test

`NodeEvictionTest.EvictsDirectoriesWithAFailedLookup` timed out waiting for evictions without the fix. The
original case ends at 36 MiB.

## Cost

Such a remount also drops the mount's other unused dentries.

## Failed attempts and wrong guesses

None.

## Independent check

The original case ended at 36 MiB. Testing the eviction showed `103-inotify-watch-lost.md`, which f7b7a14 has
too.

## A rejoin with many open files

Each change of the view started a task for each open file to check its size. Now 256 workers make one pass at a time.
`NodeMemoryTest.IsBoundedInARejoinWithManyOpenFiles` fails without that. The original case stays at 197 MiB, with no further fence.

An independent tester read this change and ran its test, which passes.
