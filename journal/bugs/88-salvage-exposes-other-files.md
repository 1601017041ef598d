# 88: after the loss of log writes, files hold other files' data

**Found by** an independent tester of the operator's tools.

**Symptom.** After `--salvage-log`, some files held another user's mail, and the output named none of them.

**Cause.** A skipped group can hold data whose inode is in a later group. Large writes bypass the log, so without it, blocks are overwritten whose release is lost.

**Fix.** Each inode keeps the XOR of its written blocks' checksums. After the loss of log groups or journal records, the repair reads every file, lists each one that
differs, and makes it private. A file has no checksum after an overwrite of a whole block, a partial truncation, a hole punch or a write by an earlier release.
Such files are listed as unverified, and the root directory becomes private until the operator opens it.

A salvage also applied groups from before the image's last checkpoint if the log was an earlier copy. It now stops at the first gap below the stamp's tail.

**Test.** `StorageDamageTest.RepairWithoutTheLogRestrictsAFileWhoseBlocksWereReused`, two cases of `LostWriteTest`, `JournalRepairTest.FileWhoseDataWasInALostRecordIsListed` and
`ImageStampTest.SalvageIgnoresACopyOfTheLogFromBeforeACheckpoint` failed without the fix. Both cases of the tester's script pass.

**Cost.** A checksum of each written block, and 16 reserved bytes of the inode. Such a repair reads all file data. It lists at most a million unverified files.

**Failed attempts and wrong guesses.** A map of recently written ranges in the image was rejected without a trial: the reserved area has 3 KiB for it, or a bit for each 800 MB of 20 TB.

**Independent check.** One volume was written and crashed in turn by f7b7a14 and this build, the latter with kills of a node and of the block server, under appends, overwrites, truncations and four modes of
`fallocate`. A verification then listed 153 of 320 files as unverified and none as damaged, and all had the right content. An ACL gave no access to a private file or root. The check found bug 144 in this fix.
