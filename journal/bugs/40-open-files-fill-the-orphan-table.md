# 40: one user's open, unlinked files fail others' unlinks

**Found by** an independent audit of the documents.

**Symptom.** On a full volume with about 3,700 such files, the unlink of a closed file failed with ENOSPC after 20 s.

**Cause.** Every last unlink takes an entry of the orphan table, which needs free space to grow.

**Fix.** The last 16 entries are only for truncations and for files that no node has open. Removing one frees space, and the table grows again.

**Test.** `FullOrphanTableTest.OpenUnlinkedFilesPreventNoUnlinkOfAClosedFile` was the expected failure. The original case passes.

**Cost.** A node can have 15 fewer open, unlinked files.

**Remainder.** The unlink of a further open file still fails. From the code, `O_PATH`
descriptors and working directories can take the reserved entries. A complete fix needs a format that links orphans through their inodes.

**Independent check.** The regression test allowed 15 s where the expected failure had allowed 3 s. With 3 s restored, it passed 30 of 30 runs on a loaded machine.

**An attempt at the remainder.** A [prototype](../../experiments/unrecorded_orphans/changes.patch) kept an orphan only in memory if the table was full. All 4,000 unlinks of
open files on a full volume succeeded. After a kill of the node and a new mount, `fsck` found 289 errors, for inodes with no link that nothing would free. That is worse than ENOSPC.

## Verdict

The remainder is an error that changes nothing. ext4 does not share it, because it links orphans through their inodes. `FullOrphanTableTest.EnospcForTheUnlinkOfAFurtherOpenFileChangesNothing`
replaces the expected failure: the name, the link count, the ctime and the content stay, and the same call succeeds once the other files are closed.
