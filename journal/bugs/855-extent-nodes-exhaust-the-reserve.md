# 855: A user's extent nodes could use up root's reserve

The fix of [636](636-reserve-fails-preallocated-writes.md) caused it.

**Found by** an independent tester who read that fix.

**Symptom.** A user filled a volume with preallocated files of 60 KiB, and wrote every second block. Nothing stayed free, root's write got ENOSPC, and so did 1,500 to 2,200 of the user's 27,000 writes.
On a volume that root had filled, any scattered write into preallocated blocks could fail ([731](731-differences-from-ext4.md)).

**Cause.** Each such write divided an extent, and each part took a header of 24 bytes. A file of 15 blocks then needed a node, which is 6.7%, and the reserve is 5%.

**Options.**

| Option | Verdict |
| --- | --- |
| Users' nodes may take half of the reserve | Not built. It leaves the user's ENOSPC |
| `fallocate` leaves room for a header for each block | Not built. It needs no new format. But a preallocated file would keep one node for each 512 KiB instead of 3.5 MiB, one of 48 KiB would need a node, and existing files would keep the bug |
| A bitmap of the written blocks in each entry | Not built. Existing pages have no room for its 16 bytes |
| The room that an unwritten block already has for its checksum says that it is unwritten | Chosen |

**Fix.** A page that would overflow is [packed](../../docs/format.md#data-checksums). It then takes the same bytes whichever blocks are written, also for files that 502501e2 has preallocated.
Each entry has its own sentinel, because a fixed value would also be the checksum of one block in 2<sup>32</sup>. Only the encoding knows of this: the tree, `fsck` and the repair see ordinary extents.

**Test.** `RootReserveTest.ExtentNodesOfUsersLeaveSpaceForRoot` and `FileSpaceTest.ScatteredWritesIntoPreallocatedBlocksSucceedOnAFullVolume` were the expected failures, and now also require every write to succeed.
`PackedExtentTest` covers the encoding, and `PackedExtentRepairTest` the repair. `FailedAllocationTest.ZeroRangeNeedsNoExtentNode` replaces a test that required an ENOSPC of `ZERO_RANGE` which no longer occurs.

**A mistake.** At first any block count with its top bit set was taken for a packed entry, so a corrupt count gave ESTALE instead of EIO. `CorruptionTest` found that.

**Cost.** The first packed page sets the feature bit 0x20, after which 502501e2 refuses the volume. A packed node decodes into up to 1,000 extents instead of 168. A delivery's inode is never packed.

**What remains.** Extents of formats 1 and 2 have no room for checksums, so a write to them can still take a node from the reserve. Users cannot make more of those.
