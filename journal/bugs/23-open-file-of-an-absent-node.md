# 23: an absent node loses its open, unlinked files

**Found by** an independent tester of recorded histories.

**Symptom.** Such a file gave ESTALE after a pause of 14 s, or of 4 s if another node unmounted.

**Cause.** The reference exists only in the lock service, so a grace period decides.

**Open.** The unmount case is fixed with [62](62-reloaded-orphans-freed-early.md). The long pause has not been attempted.

**Expected failure.** `UnlinkedFileTest.StaysReadableAfterALongPause`.
