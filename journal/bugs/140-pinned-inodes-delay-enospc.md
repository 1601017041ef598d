# 140: each ENOSPC took 15 s beside `O_PATH` descriptors of unlinked files

**Found by** an independent tester of the fixes for space and memory.

**Symptom.** No fault. With 800 such descriptors on one node, three calls on another took 24, 15 and 15 s to give ENOSPC.
Before the last fix of [93](93-enospc-after-last-close.md) they took under 1 s, and with ordinary descriptors under 2 s.

**Cause.** Every shortage repeated each inode's eviction for 1 s, 128 inodes at a time, under the exclusive space lock.

**Fix.** An inode that has survived three background evictions since its last close is evicted only once in a shortage.

**Test.** `UnlinkedFileTest.ShortageDoesNotRepeatTheEvictionOfAnInodeWithAPathDescriptor` failed without the fix. The original case takes 0.45, 0.03 and 0.03 s.

**Cost.** Just after the close of such a descriptor there is no second eviction, should the inode survive the first, as some did in 93.

**Failed attempts and wrong guesses.** None.
