# 175: the descendants of a former lock holder used up the node's descriptors

**Found by** an independent tester of the fix of [44](44-former-lock-holder.md). It was never released.

**Symptom.** A refused shell left 200 idle children and one that kept running `sleep 0.5`. The node opened 200 descriptors and logged 200 lines each second: 3,846 descriptors after 20 s, of a limit of 20,000.

**Cause.** Each exit of a recorded process starts a scan for its tag. The scan recorded every tagged process again, because a record's key includes the time of the scan.

**Fix.** The scan skips a process that already has a record with that tag.

**Test.** `FormerHolderScanTest.RecordsEachDescendantOnce` found 291 records of 97 processes without the fix. The original case now stays at 228 descriptors.
