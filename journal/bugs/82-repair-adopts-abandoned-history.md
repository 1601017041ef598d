# 82: a repair adopted pages from before a restore

**Found by** an independent tester of the operator's tools, in the fix of bug 5.

**Symptom.** After a raw device was restored, the repair of the superblock or of a region page gave 20 of 20 intact messages their content from before the restore.

**Cause.** The repair extended the volume over the old chunks, or had lost the only version that excluded them. The fix of bug 50 then preferred their pages.

**Fix.** `grow` writes its first chunk and least version into the superblock's copies, and the repair ignores older pages from that chunk on. A restored superblock ends at the last chunk
that a copy or a region page lists. A page that a trusted header has as free never overrides an intact structure. Growths by earlier releases have no such record.

**Test.** `RawDeviceBackupTest.RepairIgnoresPagesFromBeforeARestoreAndGrowth` failed on the last release. Both cases of the tester's script pass.

**Cost.** `grow` writes each copy twice, and up to 223 chunk headers.

**Failed attempts and wrong guesses.** Invalidating every new chunk was rejected: it takes 2.6 million writes for 20 TiB.
