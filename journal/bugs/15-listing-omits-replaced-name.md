# 15: a listing omitted a name that a delivery replaced

**Found by** an independent tester of the core.

**Symptom.** With no fault, 194 of 482 listings of a directory of 30,000 files lacked a name that existed
throughout. Renames from `tmp/` were replacing that name.

**Cause.** A large listing gave its reader up to 4,096 entries before the scan had ended. So that a second
scan after a fence could be reconciled with them, each was first checked to be the only name of its inode.
If the name referred to another inode by then, the check returned a link count of 0, and the entry was
treated as removed. The reader's cookie had passed it, so it never appeared.

**Fix.** The reader gets nothing until the scan has ended. The early entries, their pacing and the
reconciliation are deleted, which also ends [56](56-fenced-listing-omits-target.md).

**Test.** `LargeListingTest.ShowsNamesThatDeliveriesReplace` failed in at least 6 of its 8 rounds before.
The tester's script then made 317 listings during 2,400 renames, all complete.

`NoReadOfALargeDirectoryWaitsForASlowScan` required the deleted mechanism.
`ListingWaitsForASlowScanAndIsComplete` has the same directory and the same fault, and keeps its check of the names.

**Cost.** The first `readdir` takes as long as the scan. [listings.md](../listings.md) measured about 0.5 s for 2 million
entries, against 3 to 8 ms to the first entry. The kernel holds the directory's mutex meanwhile, so the listing
mount's own deliveries into that directory wait too. Other mounts do not.

**Not chosen.** Keeping an entry whose name has a new inode would have fixed this case alone. The
reconciliation had been argued to be exact, and was wrong twice. No check had combined a large directory with replacing renames.

**Independent check.** For a new tester, all 424 listings of 24,000 names were exact, under renames and 36 faults.
