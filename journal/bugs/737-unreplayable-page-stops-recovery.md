# 737: One damaged page stopped the recovery of a whole journal

**Found by** independent testers of storage damage ([491](491-chunk-header-stops-recovery.md)) and of the commit path ([601](601-stale-delta-base.md)).

**Symptom.** After a node's crash, its locks stayed held. Calls that needed any of them hung, also in unrelated directories, and after a restart the volume did not mount, until an offline `fsck --repair`.
That repair moved acknowledged names to `lost+found`.

**Cause.** A replay succeeded or failed as a whole, and a node's locks move only after it has succeeded. It failed in two cases:

- A chunk header was corrupt, and the journal had a page of that chunk whose block may by now be file data.
- The page on the disk was valid, but not the base of the journal's delta, as after a lost write or bug 601.

Two more mistakes were of the same kind. If the page on the disk was corrupt, replay went on and discarded its deltas, with the names in them.
A node whose only region's emptiest chunk had a corrupt header could allocate nothing of that kind.

**Fix.** Replay [quarantines](../quarantine.md) such pages, and a repair takes the quarantine as one more journal. A refill passes over a chunk with a corrupt header, and each node returns its reservation when the quarantine grows.

The first fix still gave EIO if the corrupt chunk was the only one with an eighth free: the search chose its region twice, and never a fragmented one. An independent tester found that by reading.
The search now omits the regions that have failed (`CorruptionTest.AllocationUsesFragmentsIfTheOnlyEmptyChunkIsCorrupt`).

**Tests.** Both cases of `BlockedRecoveryTest` were expected failures, and pass. `DamagedReplayTest` has four kinds of damage, each after a node's crash and after a power loss:
the volume stays in use through two more crashes, and the repair gives the exact tree, also with a crash at each write of the replay and of the repair. `QuarantineTest` has an older image in another journal, concurrent replays, growth, and a full quarantine.
`FaultReportTest.QuarantineIsReportedByEveryToolUntilTheRepair` has the real programs.
Tests failed with each of these parts disabled: the invalidation, the rule for later replays, the return of reservations, the names of other pages, their restoration, and the entry that a repair writes.

Four tests of the journal and one of the repair expected the replay to fail. They now expect the quarantine's content, or the page at home.

The tester's script for bug 601 damaged a volume with 502501e2, which then did not recover. This program mounted it, 3 directories gave EIO, and the repair lost no name.

**Cost.** A read of the superblock in each replay. Until the repair, earlier programs refuse the volume, and it can grow a little less.

**Limits.** The recovery still stops if the quarantine is full. A name is lost if no record or page holds it wholly.
