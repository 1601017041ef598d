# 854: The repair's failing blocks filled the volume, or replaced a hole

**Found by** an independent tester, with one stale inode.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A half-full volume could not be repaired | One real block replaced each lost one, until none was left for extent nodes | Without space for all, the file fails as a whole, as in [851](851-repair-gives-blocks-to-stale-inode.md) | `RepairTest.StaleInodeThatExceedsTheFreeSpaceIsRepaired` |
| A hole of an intact file gave EIO | Its extent nodes counted as lost data blocks | They count as kept | `RepairTest.HoleOfAFileWithExtentNodesAndASharedBlockStaysAHole` |

The first test already passed with the fix of 851. The tester's script for the hole expected the intact file in the report, which 851 has ended; it passes when it expects the stale file instead.
