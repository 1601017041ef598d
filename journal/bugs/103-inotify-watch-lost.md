# An inotify watch stopped reporting

## Found by

An independent tester of the directory fixes, who also wrote this fix. Nobody else has checked it.

## Symptom

A watch on a directory reported no further change by its own mount after 5,600 other files had been created,
also on f7b7a14. Since the fix of `59-mounts-detached.md`, a few remote moves of an unrelated busy directory
were enough.

## Cause

A watch keeps the inode but not its dentry. After pruning or a remount, the kernel forgot the parent, whose
next lookup got a new node ID. Nodes are found by parent, name and inode, so the watched directory got a
second kernel inode.

## Fix

A lookup reuses a node of the same inode and name whose parent the kernel has forgotten.

## Test

`NodeEvictionTest.InotifyWatchSurvivesTheEvictionOfItsParent` got no event without the fix. Both original
cases pass.

## Cost

One more hash lookup for each new node.

## Failed attempts and wrong guesses

The remount was taken for the only cause, until the case failed on f7b7a14 too.
