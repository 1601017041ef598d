# 851: The repair gave shared blocks to a stale inode

**Found by** an independent tester, who undid the write of one truncated inode on a full volume.

**Symptom.** Five files that were intact before the repair read zeros after it, without an error. With a large file the repair ran out of space. With free space, it listed the intact files as damaged and omitted the damaged one.

**Cause.** The lower inode address won a shared block. The loser got a copy, or on a full volume a hole, and the copies took the space for metadata.

**Fix.** If the claims find shared blocks, they run once more, and a file then claims none of those that fails its checksum or is unwritten. Copies leave 64 blocks for metadata. A file that gets no space is marked as having lost data, and gives EIO as a whole.

The check's list of inconsistent chunks would have saved the second run, but the check does not visit a stale inode whose bit is free.

**Test.** `SharedBlockTest.BlocksStayWithTheFileWhoseChecksumsMatch`, with and without free space.

**Cost.** A repair that finds shared blocks scans pages and inodes twice. On a full volume the intact blocks of a damaged file are no longer readable.
