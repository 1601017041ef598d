# Racing file renames made a directory unusable

## Found by

An independent tester of the directory fixes, who also wrote this fix. Nobody else has checked it.

## Symptom

On nodes in their own PID namespaces, six processes renamed files onto one name and three claimed it. In 2 of
24 runs, calls kept failing with ESTALE: 16,121 renames in one, 979 claims in the other. The bug was never
released.

## Cause

All such callers have thread ID 0 and share one lookup history. One caller's reply was recorded as the result
of another's lookup, so a directory could pass for a rename's target. The fix of `55-live-directory-dead.md`
then marked that directory as wrongly removed, although it kept its name.

## Fix

A reply enters the shared history only if it is for the entry of the current lookup.

## Test

`RenameDecisionTest.UnidentifiedRenameLeavesAnotherCallersDirectoryUsable` orders the replies by pausing three
nodes, and saw ESTALE without the fix. The original load passed 36 runs of 3 s; 1 of 18 such runs had failed.

## Cost

None.

## Failed attempts and wrong guesses

The first two versions of the test passed without the fix: the rename stalled in a permission check, before
its lookups.
