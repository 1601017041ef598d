# 332: inodes that were created during an eviction counted as pinned

**Fixed. Found by** CI, where `NodeEvictionTest.KeepsABindMountOnAFile` failed once: 198 nodes were removed, and it waits for 200.

**Cause.** After an eviction, the node took every inode above the limit for one that a watch or a descriptor keeps, and evicted again only after further
growth. That count included the inodes of the 20 ms that the eviction had taken. A burst that ended just then stayed above the limit. No answer was wrong.

**Fix.** The count is that at the start of the eviction, less the selected inodes that are gone. The eviction also waits until the kernel has taken its notifications.
The test is unchanged.

| Runs of the test | Before | After |
| --- | --- | --- |
| As built, 16 at a time | 0 of 48 failed | |
| With the eviction's delay at 10 to 98 ms, which moves the end of the burst through it | 8 of 46 | 0 of 46 |

The test's exact count had looked like the fault. Lowering it would have hidden the miscount.
