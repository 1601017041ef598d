# 119: a repeated `grow` destroyed the files in the grown space

**Found by** an independent tester of the operator's tools.

**Symptom.** After the storage had lost `grow`'s write of the superblock, a second `grow` and a repair deleted 1,497 of 2,000 files.

**Cause.** `grow` formatted every chunk beyond the superblock's count, although the copies had a higher one.

**Fix.** It first commits the count of the copies, and refuses a smaller size.

**Test.** `GrowthSizeTest.RepeatedGrowthAfterALostSuperblockWriteKeepsAllFiles` failed without the fix. The tester's script passes.

**Cost.** None.

**Failed attempts and wrong guesses.** None.

**Independent check.** The script passes.
