# 120: a repair linked another user's deleted files into a directory

**Found by** an independent tester of the operator's tools.

**Symptom.** After a lost write of a directory page, its old names led to another user's unlinked files.

**Cause.** The removal of stale names (bug 94) skipped inodes with no link.

**Fix.** It includes them.

**Test.** `StalePageTest.DeletedNameDoesNotExposeTheOrphanThatReusedItsInode` failed without the fix. The tester's script passes.

**Cost.** None.

**Failed attempts and wrong guesses.** None.

**Independent check.** The script passes.
