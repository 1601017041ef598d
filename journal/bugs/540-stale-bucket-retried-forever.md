# 540: a create retried forever in a bucket that contradicted its index

**Found by** reading the first fix of [450](450-index-convoy.md). No release has it.

**Cause.** `split_full_bucket` took a bucket's width that differs from the index's as proof that another split had come first, and reported success. A full bucket page that the storage has left at
an earlier version differs for good, so the create restarted without end.

**Fix.** If the node still has the bucket's lock, it compares the page with the index, and a difference gives EIO.

**Test.** `CorruptionTest.FullBucketWhoseRangeDiffersFromItsIndexIsNotSplit`.
