# 62: open, unlinked files were freed after a block server restart

## Found by
An independent tester of space allocation.

## Symptom
After a planned restart, 2,257 of 8,000 files that were open on one node and unlinked by another gave ESTALE.

## Cause
Orphans that waited out the grace period counted as unreferenced, and the period ended when those took three quarters of the table. A reloaded table met that condition at once. An unmount also ended the period, which is one half of bug 23. And the period ended one lease after a node's admission, however many references the node had yet to restore.

## Fix
Such orphans count as referenced, so the table grows for them. Only a full table or a shortage of space ends the period early.

A joining node holds a lock until it has restored its references. After each change of the view, a node waits for these locks before it frees an orphan.

## Test
`ReloadedOrphanTest.OpenFilesSurviveABlockServerRestart` lost 1,305 of 2,000 files without the fix, and `ReclamationTest.UnmountKeepsTheOpenFileOfAnIsolatedNode` lost its file. `OpenFilesSurviveARestorationThatOutlastsTheGracePeriod` lost 8,688 of 12,000 without the lock. In the original case all 8,000 are readable.

## Cost
During a grace period, a node's orphan table and its memory grow with its unlinks, up to the table's limit. A join takes one more round trip.

## Failed attempts and wrong guesses
None. The changed timing of a join exposed a race in the set-up of `SharedPeriodTest`: two directory splits were still running, so four fault tests caused no scan. The set-up now lets them finish.

## Independent check
On a full volume with no writer, 2,000 open, unlinked files survived three block server restarts. With a writer they did not: see [108](108-shortage-frees-open-files.md). The change to `SharedPeriodTest` lengthens its set-up and alters no assertion.
