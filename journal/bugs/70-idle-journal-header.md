# 70: no node rejoined after the repair of an idle journal's header

**Found by** an independent tester of the operator's tools.

**Symptom.** Mounted nodes waited for ever, and the lock servers reported an older image.

**Cause.** The repair takes the journal id from the ring. A node that has only read has no record there, so the id was 0 or an earlier one.

**Fix.** The repair marks the header as rebuilt, and a node accepts another id in such a header. The view record still shows an older image.

**Test.** `RepairTest.NodeThatHasOnlyReadRejoinsAfterTheRepairOfItsJournalHeader` aborted without the fix. The tester's script passes.

**Cost.** None.

**Failed attempts and wrong guesses.** None.

**Independent check.** Mounted nodes rejoined with all their files in 32 rounds of damage to journal headers, the superblock and allocation pages, each followed by a repair.
