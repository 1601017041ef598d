# 761: `snapshot create` failed on a fragmented image, and needs much free space (open in part)

**Found by** a review of the manual's [limits](../../docs/snapshots.md#reflinks).

**Symptom.** The command failed if one reflink of the image took more than 1 s. On XFS on a loop device of a busy machine, 200,000 extents took 4.2 s in one run. Each overwrite after a snapshot adds an extent, so a used image soon has millions. It also fails if less space is free than the image and its log occupy.

**Cause.** The block server held all writes during the whole reflink.

**Fix of the time.** The command copies in steps of 4 MiB while the writes continue. The block server tells it which regions of 1 MiB have changed, and it copies those again until a pass takes under an eighth of the hold. Only the next pass holds the writes.

| Rejected | Reason |
| --- | --- |
| A second whole reflink under the hold | XFS skips extents that are already shared, but the 200,000 still took 0.33 s |
| Finding the unshared extents with FIEMAP | Also in proportion to all extents |
| No checkpoints during the copy | The log of 512 MiB lasts about 50,000 deliveries, and `group_sync` has none |

**Cost.** A new command of the block protocol, so `create` needs a block server of this release. Without a snapshot in progress, a write to the image reads one more flag. A load that changes regions faster than reflinks follow still fails the command; that rate was not measured.

**Open: the space.** After a snapshot each block can need a new one, and full copy-on-write storage [stalls all nodes](738-unwritable-storage-stalls-all-nodes.md). No smaller amount excludes that, unless snapshots are deleted automatically. That was not tried.

**Tests.** `ChangeTrackerTest`, and `SnapshotTest.FragmentedImageIsCopiedWhileDeliveriesContinue`, which has 262,144 extents only with `TANDEMFS_TEST_FULL_SIZE=1`. `NeedsLessFreeSpaceThanTheImageOccupies` is an expected failure.
