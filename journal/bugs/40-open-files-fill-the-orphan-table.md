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

**A wrong set-up.** That test failed once under load, because the unlink succeeded. The product was right: a thread that ran ahead emptied buckets of its directory, their merges returned space,
and the table grew by 74 pages. The growth occurred in 1 of 72 set-ups, and in 12 of 12, each with 24 merges, when two threads were made to finish first. The files are now in 80 directories of one page,
which no unlink frees. The fixture waits for `fs.waits_for_orphan_table` instead of 1 s without progress, which was suspected but never seen to end early, and it asserts that the table did not grow.
With 24 clusters at once, the two tests passed 108 of 108 runs, and the ENOSPC test 12 of 12 more with two threads finishing first.
