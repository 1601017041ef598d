# 748: a listing blocks changes of its directory (open)

**Found by** the measurements of [the listing convoy](../listing-convoy.md), which has the rejected remedies.

**Symptom.** No fault. For 0.3 to 0.6 s for each million entries, and longer under load, a scan blocks its own mount's changes of the directory, and every node's renames within it.

**Cause.** The kernel holds the directory's lock during the first READDIR, which scans all of it. The scan holds a cluster lock against renames within the directory, so that it shows exactly one name of each.

**Test.** `LargeDirectoryStallTest.RenameWithinADirectoryDoesNotWaitForAnotherNodesScan` is an expected failure: the rename waits for the rest of the scan. The wait for the kernel's lock has no test.
