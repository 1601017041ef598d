# 726: the unlink of an open file needs space (open)

**Found by** a review of the remainders of [40](40-open-files-fill-the-orphan-table.md) and [23](23-open-file-of-an-absent-node.md), which had been closed as limits. ext4 has neither.

**Symptom.** On a volume that root has filled completely, a node with thousands of open, unlinked files gets ENOSPC for the unlink of another, after 10 leases. During another node's long pause,
removals of older files free nothing, and fail after about 240,000.

**Cause.** Each orphan takes an entry of its node's table. The table grows by sectors of free space, up to 8,192 of them.

**Not fixed.** Two designs were worked out on paper, and neither was built:

| Design | Obstacle |
| --- | --- |
| Link further orphans through their inodes. `creation_admission_hash` can hold the link, since [630](630-grace-period-keeps-new-files.md) keeps that value in memory | It needs a feature bit, and changes to the loader, `fsck` and the repair. Freeing an orphan in the middle of the chain changes its predecessor, under a second inode lock |
| A reserve that root cannot use either, of one sector for 29 inodes | Reserves are enforced by each node's estimate, so concurrent writers can take one of that size. It leaves the limit of 8,192 pages |

The first is the complete fix.

**Test.** `FullOrphanTableTest.OpenUnlinkedFilesPreventNoUnlinkOfAnOpenFile` is an expected failure again. It replaces a test that required the ENOSPC, and keeps that test's checks that the failed call changes nothing.
