# 92: an unreadable, unused journal block blocks recovery

**Found by** an independent tester of the core.

**Symptom.** Replay never ended, and `fsck --repair` exited 8.

**Cause.** Both read beyond the journal's last record, and treat a read error there as fatal.

**Fix.** A failed read of the ring is bisected to its unreadable blocks. Replay and repair fail, with the address, only if one of those holds a record or is where the next would start.

**Test.** `StorageDamageTest.RecoveryIgnoresAnUnreadableUnusedJournalBlock` and `RepairIgnoresAnUnreadableUnusedJournalBlock` failed without the fix.
`JournalRepairTest.UnreadableRecordIsNotTakenForTheEndOfTheJournal` checks the limit. The tester's script passes.

**Cost.** None without a read error.

**Failed attempts and wrong guesses.** None.

**Independent check.** The script passes.
