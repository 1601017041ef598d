# 733: behind a lost chunk header, a repair takes file data for metadata (open)

**Found by** reading, after [106](106-file-data-overflows-versions.md). The test below has now confirmed it.

**Symptom.** A user who knows the volume id, which `mkfs` prints, writes a file whose block is a valid inode for that block's address. If the header of its chunk is later lost, `fsck --repair` accepts the inode.
In the test the repaired volume has a set-user-ID file of root that nobody created, and the user's file is reported as damaged.

**Cause.** Without the header, `SpaceRebuilder::detect_block_kinds` decides by a block's content alone, and the volume id is the only secret in a page's checksum. That an intact inode refers to the block as data does not count. No fix was tried.

**Test.** `ChunkHeaderTest.FileDataBehindALostHeaderIsNotTakenForAnInode` is an expected failure. It reads the block's address from the image, which a user would have to guess.
