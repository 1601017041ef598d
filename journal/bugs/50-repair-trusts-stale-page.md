# 50: a repair trusted an earlier version of a page

**Found by** an independent tester of the operator's tools.

**Symptom.** After one lost write to a chunk header, the repair deleted intact files. After one to a directory's root, all 500 names were lost.

**Cause.** A header was trusted if its default kind matched the summary, although it lacked later conversions. Live pages that a well-formed root did not reach were freed.
The same held for the extent nodes, xattr pages and directory pages of a stale inode.

**Fix.** No header of a chunk that the check finds inconsistent is trusted. A directory with unreached, allocated pages is rebuilt; where leaves overlap, the newer one's names are restored first,
and only to inodes that lack a name. An inode gets its newer pages back.

**Test.** `StalePageTest`. Without the fix every case failed, except the chunk headers of a volume without converted blocks. Both of the tester's scripts pass.

**Cost.** A repair reads every inconsistent chunk whole, and the inodes once more.

**Failed attempts and wrong guesses.** At first any newer page won, also one in free space, which made bug 82 worse. An intact inode also adopted a page whose owner field was wrong behind a valid checksum,
which 2 of 900 cases of the full-size `RandomDamageTest` showed; it now adopts only pages that nothing refers to. Bugs 89 and 94 are cases that this fix missed.

**Independent check.** On volumes that f7b7a14 had written and both releases had grown, 98 repairs of one earlier page each left a clean volume. None lost anything to a stale chunk header or region page, and each reported the files that it changed or removed.
