# 112: ENOSPC after the last close of an unlinked file, while other writers are short of space

**Found by** an independent tester of the last fixes.

**Symptom.** No fault. On a full volume, a writer on each of two nodes kept getting ENOSPC. One node closed an unlinked file of 4 MiB,
and a write of 200,000 bytes on the other then got ENOSPC in 25 of 640 rounds. Without those writers it did in 0 of 453.
Before the second fix of [93](93-enospc-after-last-close.md), which ended the wait at every shortage, it did in 0 of 99.

**Cause.** From reading: a node finds its orphans open, releases its shared space lock and waits for the exclusive one.
Another node's later shortage then revokes nothing from it, so it does not free an orphan that has been closed meanwhile.

**Fix.** The holder of the exclusive space lock sends each member a broadcast on the lock of its ledger, which a member always holds.
The member frees its closed orphans before it answers. That also covers an unlink on a node that waits for the space lock.

**Test.** `ConcurrentShortageTest.SpaceIsUsableAfterTheLastClose` failed in 5 of 10 runs without the fix. The original case gives 0 of 171.

**Cost.** One broadcast for each member in each shortage.

**Independent check.** The original case gave 0 of 138. A load that filled and freed 60% of a volume 37 times, under 24 faults, had no ENOSPC and no hang.
