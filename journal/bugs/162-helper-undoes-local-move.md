# A directory had its old path again after a local rename

## Found by

A developer, through a new random test for `59-mounts-detached.md`.

## Symptom

One process on one node renamed a few nested directories in quick succession, with no fault. Within some hundred calls,
the kernel's path of an open directory was its previous one, or ended in "(deleted)". `getcwd` has the same source.
f7b7a14 passed 21,000 calls, so the cause was never released.

## Cause

A lookup of a directory's former name schedules a check of its dentry. That check read the directory's path and then
started the helper thread. If a local rename came in between, the helper moved the dentry back to the outdated path.
Only a change of the parent was detected.

## Fix

The node compares the plan with the volume when it answers the helper's lookup of the directory. The kernel then holds
the parent's lock, so no local rename can intervene. A lookup that only revalidates holds no lock, so its result is
not recorded if the node has been renamed since. That second race is known from reading.

## Test

`ReusedDirectoryNameTest.DescriptorsFollowRandomLocalMoves` compares 4,000 renames and all paths with a local directory.
Without the fix, five of five runs failed, after 92 to 1,360 calls. With it, 20 of 20 passed.

## Cost

One more lookup for each move of a dentry.

## Failed attempts and wrong guesses

The failure first showed as ENOENT for a rename by a path from `/proc/self/fd`, in one of four runs. The new code for 59 was
suspected, until a script showed the same on the commit before it.
