# mv of a busy file detached the mounts below its target

## Found by

An independent tester of the directory fixes, who also wrote this fix. Nobody else has checked it.

## Symptom

`mv log dir` detached a mount on `dir/sub` while another process appended to `log`: at the first attempt, and
at the second on f7b7a14. It needs only one node.

## Cause

`mv` first tries `RENAME_NOREPLACE` onto `dir` itself. `RenameGuard` reported the target as absent whenever
the source's change time had moved since its lookup. The kernel then invalidated the target's dentry.

## Fix

The guard leaves a known target visible if both names provably existed at one time: the target is unchanged
since before the source's lookup, or the source has its name between two equal lookups of the target.

The target is still hidden if the source vanishes during the call and the target has changed since the mount
last looked it up. No test covers that.

## Test

`RenameDecisionTest.MountBelowTheTargetSurvivesAChangeOfTheSource` lost the mount without the fix, for a
changed and for a removed source. The original case survived 200 moves.

## Cost

Up to four more lookups or attribute reads for a rename whose source changes during the call, and 16 bytes for
each node.

## Failed attempts and wrong guesses

None.
