# 951: the `rmdir` of an emptied large directory took 2 to 4 s for each million former entries

**Found by** an independent tester of the limits of scale, and the [run of 100 million files](../scale.md), where it took 41 s after 20 million entries.

**Cause.** Several callers leave their empty buckets unmerged. `rmdir` merged them one in each transaction, each after its own lock round trip and read.

**Fix.** A transaction of `rmdir` locks and reads up to 48 adjacent buckets at once, and merges the empty ones at their start. Background merges still take one, because writers may be waiting.

**Tests.** `LargeDirectoryStallTest.RemovalOfAnEmptiedDirectoryReadsItsBucketsInParallel` took 847 simulated ms for 530 buckets without the fix, and has a limit of 176.
`FailedRemovalOfAnAlmostEmptiedDirectoryKeepsItsNamesAndTime` guards the merge. On real processes and tmpfs, `rmdir` took 0.26 s after 400,000 entries. It was not measured at 20 million.

**Remainder.** The time is still linear, as on ext4, whose `ext4_empty_dir` reads every block: no page counts the entries of a directory that several nodes change.
