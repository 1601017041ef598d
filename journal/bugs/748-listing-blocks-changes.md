# 748: a listing blocks changes of its directory (open)

**Found by** the measurements of [the listing convoy](../listing-convoy.md), which has the rejected remedies.

**Symptom.** No fault. For 0.3 to 0.6 s for each million entries, and longer under load, a scan blocks its own mount's changes of the directory, and every node's renames within it.

**Cause.** The kernel holds the directory's lock during the first READDIR, which scans all of it. The scan holds a cluster lock against renames within the directory, so that it shows exactly one name of each.

**Test.** `LargeDirectoryStallTest.RenameWithinADirectoryDoesNotWaitForAnotherNodesScan` is an expected failure: the rename waits for the rest of the scan. The wait for the kernel's lock has no test.

**Many nodes** no longer wait for one scan each: [954](954-scans-and-renames-alternate.md).

**Rejected on paper.** The scan could let renames pass, have each announce its two buckets, and read those again under the lock at its end. That adds a broadcast to each rename during a scan,
and at the peak rate nearly all buckets change, so the last step is the same scan. It does nothing for the kernel's lock.
