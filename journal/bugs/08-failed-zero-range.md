# 8: a failed `ZERO_RANGE` had zeroed the data

**Found by** an independent audit of the documents, which stated it as a limit.

**Symptom.** `fallocate(FALLOC_FL_ZERO_RANGE)` failed with ENOSPC, and the range read as zeros.

**Cause.** It punched a hole and then allocated it.

**Fix.** It allocates the holes first, with the size kept. It then marks the written extents as unwritten, in place. Only
dividing the extents at the two ends can need a page, and the first of those transactions does both.

**Test.** `FailedAllocationTest.ZeroRangeWithoutSpaceKeepsContentAndSize` failed before, and the audit's case passes.
`ZeroRangeWithoutAnExtentNodeKeepsContent` guards the new division; it passed before too.

**Cost.** Each zeroing transaction ends the file's data epoch, as a punch that frees blocks does. A failed call keeps the blocks that it has preallocated, as a failed plain `fallocate` does.

**Not chosen.** Allocating, punching and allocating again: another caller can take the freed blocks in between.

**A bug of the fix.** An independent tester tore 23 writes of 256 KiB in four node kills, with a 30 ms flush. A large write into
unwritten blocks goes in place, and did not wait for the record that had made them unwritten, so it overwrote live data.
Freed blocks had been safe because the free queue holds them until their record is durable. Such a write now waits for the
inode's last record. Test: `ZeroedRangeTest.PowerLossDoesNotTearTheNextWrite`.
