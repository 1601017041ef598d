# 92: an unreadable, unused journal block blocks recovery

**Found by** an independent tester of the core.

**Symptom.** Replay never ended, and `fsck --repair` exited 8.

**Cause.** Both read beyond the journal's last record, and treat a read error there as fatal.

**Open.** No fix has been attempted.

**Expected failure.** `DiskFaultTest.RecoveryIgnoresAnUnreadableUnusedJournalBlock`, `RepairIgnoresAnUnreadableUnusedJournalBlock`.
