# 125: ENOSPC after the removal of a closed file, while its node unlinks others

**Found by** an independent tester.

**Symptom.** No fault. After `rm large old/*` on one node, a write on another got ENOSPC in 20 of 20 rounds.

**Cause.** A shortage waited for a number of removals, whichever they were. Later, empty files used up that number.

**Fix.** It waits for each orphan that existed at its start; see [93](93-enospc-after-last-close.md).

**Test.** `ShortageTest.LaterOrphansDoNotEndTheWaitForAnEarlierOne`, which fails with the former wait. The original case passes.

**Cost.** None.

**Independent check.** The original case passes. The load of [112](112-enospc-during-concurrent-shortages.md) removed up to 200 files at a time, with no ENOSPC.
