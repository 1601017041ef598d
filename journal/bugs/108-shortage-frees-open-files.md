# 108: a shortage of space frees open files during a rejoin

## Found by
An independent tester of the fixes for space.

## Symptom
One node had 2,000 files open that another had unlinked. A caller got ENOSPC in a loop, and the block server was restarted cleanly three times. 1,911 of the files became unreadable in one run, 464 in another, and all on f7b7a14. Without that caller, none did.

## Cause
A shortage ends the grace period of [62](62-reloaded-orphans-freed-early.md) at once, even while healthy nodes are restoring their references.

## Fix
Open. ENOSPC would have to wait for the grace period. It must not hold the space lock meanwhile, because a joining node needs that lock.

## Test
`UnlinkedFileTest.SurvivesAShortageBeforeItsNodeRejoins` is the expected failure. It causes the rejoin by a pause, because a version with restarts and 600 files did not show the bug.

## Cost
None.

## Failed attempts and wrong guesses
No fix was attempted, for lack of time.
