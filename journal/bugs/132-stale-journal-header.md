# 132: a repair trusted an earlier version of a journal header

**Found by** reading the repair.

**Symptom.** If the storage lost the write that opened a journal, the repair ignored that journal's records.

**Cause.** It skipped every journal whose header was valid and closed.

**Fix.** It reads up to 4 MiB of each ring, and rebuilds the header if a record there is of a later journal. Ordinary replay does not check this.

**Test.** `JournalRepairTest.EarlierVersionOfAJournalHeaderLosesNothing` failed without the fix.

**Cost.** None.

**Failed attempts and wrong guesses.** None.

**Independent check.** The check found bug 145 in this fix. It also confirmed the limit: a cluster that starts with the earlier header ignores the records, and the volume is then inconsistent until a repair.
