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

## Second fix

The test then failed in 1 of 7 runs under load, with a temporary name in the wrong parent. The move that vacates a name (59) checked
its source when the helper started, and not at its lookup. With random delays in the helper, 86 of 94 runs failed, and 1 of 64
once that check had been moved.

That last failure left a dentry unhashed. By reading, the helper had taken a dentry before a rename, and revalidated it afterwards.
The node now starts no check for a lookup by the thread that made the rename, which cannot hold the old dentry, and drops a plan if the
node was renamed meanwhile. One thread's renames then start no helper, and 100 of 100 runs passed with the delays.

So the test no longer reaches the comparison of the plan with the volume. `DescriptorsFollowRandomMovesByManyThreads` does, but it is an
expected failure of 30, because the race of the revalidation remains for several threads.

Since the fix of [185](185-local-exchange-detaches-mounts.md), `DescriptorsFollowRandomMovesByManyThreads` saw no wrong path in 24 runs. It now fails if one lasts.
