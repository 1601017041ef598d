# `..` was wrong after a move raced with a reuse of the old name

## Found by

The developer of the fixes for directory moves, with random `mkdir`, `rename` and `rmdir` on three nodes.

## Symptom

On f7b7a14, `..` of an open directory named a former parent in 82 of 747 checks, after all calls had returned.

## Cause

Read from the code, and not isolated: a local rename or removal changed the node table's name of every directory
that had ever had that entry, although the kernel acts only on the dentry that it has looked up. The parent of a
node without a name was never checked.

## Fix

Only the looked-up dentries change their names; see `55-live-directory-dead.md`. The helper thread also checks
the parent again at its last lookup, and a walk waits while an outdated move is in progress.

## Test

`PrivilegedMoveTest.NoParentIsWrongAfterMovesRaceWithReusesOfTheirNames` saw a wrong inode number in both runs
without the fix. The original load had no wrong parent in 4,327 checks.

## Cost

None known.

## Failed attempts and wrong guesses

Under that load, `/proc/self/fd` still shows about 13% of the open directories as deleted and 1.5% under an old
path. Unhashing the subdirectories of second dentries did not end the old paths, and was undone.
