# 132: replay and repair trusted an earlier version of a journal header

**Found by** reading the repair.

**Symptom.** If the storage lost the write that opened a journal, replay and the repair ignored that journal's records.

**Cause.** They skipped every journal whose header was valid and closed.

**Fix.** Both find the first record in the ring of each node that was present. If it is of a later journal, replay fails without writing, and the repair rebuilds the header.
Since the fix of [10](10-damaged-tail.md), the header is also rewritten before each call returns, so the loss of one write of it is harmless.

**Test.** `JournalRepairTest.EarlierVersionOfAJournalHeaderLosesNothing`, `ReplayRefusesAnEarlierVersionOfAJournalHeader` and `DamagedJournalTest.StaleHeaderIsReportedAndRepaired` failed without the fixes.

**Cost.** A replay reads the view record, and from 16 KiB to 4 MiB of each such ring.

**Failed attempts and wrong guesses.** None.

**Independent check.** The check found bug 145 in this fix. It also confirmed that replay, which the first fix did not cover, left the volume inconsistent.
