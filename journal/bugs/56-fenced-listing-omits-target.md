# 56: a listing across a fence omitted the target of a rename

**Found by** an independent tester of space and directories.

**Symptom.** A node was paused during a listing. A file that its reader already had was renamed onto an
existing name that the reader did not have yet. That name was missing, every time.

**Cause.** The second scan dropped every other name of an inode that had been listed, as the new name of
a rename. That is wrong when the name existed before.

**Fix and cost.** Those of [15](15-listing-omits-replaced-name.md): nothing is returned from a scan that a fence can still interrupt.

**Test.** `FencedListingTest.ShowsALateNameThatAnEarlyFileReplaces` failed before. The tester's script passes 4 of 4 trials.
The other `FencedListingTest` cases waited for early entries before the fence. They now fence in the
middle of the scan, and require exactly the current names, which is stricter.

**Failed attempts.** The rewritten fixture first fenced 10 ms after the listing began. With cached buckets
the scan had ended by then, and emptying the cache did not help. It now waits for the 600th bucket request.
