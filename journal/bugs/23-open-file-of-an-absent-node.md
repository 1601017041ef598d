# 23: an absent node loses its open, unlinked files

**Found by** an independent tester of recorded histories.

**Symptom.** Such a file gave ESTALE after a pause of 14 s, or of 4 s if another node unmounted.

**Cause.** The reference exists only in the lock service, so a grace period decides.

**Fix.** The unmount case is fixed with [62](62-reloaded-orphans-freed-early.md). A lock server now keeps a silent node's
membership connection while its host acknowledges, as it does for a paused process. Until 5 leases after that connection ends,
each ledger keeps its earliest 32,768 orphans, and frees them only when a call is short of space.

**Test.** `UnlinkedFileTest.StaysReadableAfterALongPause` fails without the fix. Three cases of `ShortageTest` cover a pause of 5 minutes,
a shortage and the paused node's death. The original case passes.

**Cost.** While a node is paused, removed files stay counted as used.

**Open.** A node that is cut off, whose whole machine is paused, or whose lock servers restart during its pause looks dead, and a dead node's
space must return. It still has 5 leases. `UnlinkedFileTest.StaysReadableAfterALongPauseWithoutAConnection` is the expected failure.

**Failed attempts and wrong guesses.** Keeping all orphans until any failed node returns was rejected: one dead machine would make `statfs`
show a volume that fills up.

**Independent check.** A node was paused for about 25 s with 200 files open. Two others unlinked them, and one of those unmounted. All stayed readable, and all space returned after the close.
