# 761: `snapshot create` needs a fast reflink and much free space (open)

**Found by** a review of the manual's [limits](../../docs/snapshots.md#reflinks).

**Symptom.** The command fails if the reflink takes more than 1 s, or if less space is free than the image and its log occupy. It changes nothing then.

**Cause.** The block server holds all writes during the whole reflink, whose time grows with the image's extents and was not measured at scale. The space is required because full copy-on-write storage [stalls all nodes](738-unwritable-storage-stalls-all-nodes.md). No fix was tried.

**Test.** `SnapshotTest.NeedsLessFreeSpaceThanTheImageOccupies` is an expected failure. The slow reflink has none, because only real timing on a large, fragmented image shows it.
