# 66: `fallocate` aborted a node with a 64 KiB journal

**Found by** an independent tester of space.

**Symptom.** `fallocate` of a file with 1,024 holes violated the invariant that a record fits its ring.

**Cause.** One transaction mapped up to 2,048 blocks, whatever the journal's size. Each can add an extent.

**Fix.** The count is also limited so that twice the new extents fit in a quarter of the ring.

**Test.** `FailedAllocationTest.AllocationOfASparseFileFitsTheSmallestJournal` aborted before. The tester's script passes.

**Cost.** More transactions for journals below 384 KiB. The smallest default is larger.

**Independent check.** For a new tester, journals of 64 and 128 KiB on a full, fragmented volume matched a model, and 38 failed `ZERO_RANGE` calls kept content and size.
