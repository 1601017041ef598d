# 94: a repair linked one user's files into another's directory

**Found by** an independent tester of the operator's tools.

**Symptom.** After a lost write to a directory page, the names of ten deleted messages led to ten new messages of another user.

**Cause.** An entry has no generation, and the repair raised the link count to fit every entry.

**Fix.** If a file has more names than links, the repair removes and reports those in leaves that are older than the inode and last changed before its creation.
That compares times of different nodes, so a skew greater than the interval keeps the stale name.
So does a file whose own name was in the same lost write, since it has no excess name.

**Test.** `StalePageTest.DeletedNameDoesNotExposeTheFileThatReusedItsInode` failed without the fix. The tester's script passes.

**Cost.** A repair reads each leaf once more.

**Failed attempts and wrong guesses.** Comparing only versions removed a true name of a file whose link count was too low, which `StructureTest.WrongCountsAreCorrected` showed.

**Independent check.** The first fix failed in the usual case: 19 of 108 repairs of a random stale directory page linked a reused inode. If the page also named a free inode, the repair rewrote it first,
and then compared its new version. It now reads the leaves as it found them, and 0 of 116 repairs did so. `StalePageTest.DeletedNameIsAlsoRemovedBesideOneWhoseInodeIsAbsent` failed without that change.
