# 962: an unreadable sector gave EIO without an alert

**Fixed. Found by** an independent tester of the operator's tools.

**Symptom.** A file or an inode on a sector that the disk could not read gave EIO. No counter changed.

**Cause.** The counters covered only checksums. A failed read was just logged.

**Fix.** The block server, through which every read passes, counts them in `block_server_failed_reads_total`. `TandemfsDamagedStorage` fires for an hour after each.

**Test.** `ScrubDiskTest.ReportsAnUnreadableBlockByPath` checks the counter, and `tests/monitoring/alerts_test.yml` the rule.

**Cost.** None.
