# 852: The repair adopted a superblock from a stored file

**Found by** an independent tester, who stored copies of a newer image as files and flipped one bit of the superblock.

**Symptom.** `fsck --repair` printed `repaired`, and the volume was empty, with the other volume's geometry.

**Cause.** It took the newest copy in the first 2 GiB that lay at a slot address of its own geometry. File data can lie there.

**Fix.** The first slot's copy decides if it is intact, because no file can be at its address. Otherwise the copies are ranked by the damaged superblock's volume id, then by a root inode or region page at the expected address, and only then by age.

**Remaining.** If the volume id in sector 0 and the first copy are both destroyed, a file that was built to match its own addresses on the disk can still win. Refusing every doubt would also refuse a reformatted device, which has an earlier volume's copies.

**Test.** `StructureTest.SuperblockCopyOfAnotherVolumeIsNotUsed`.
