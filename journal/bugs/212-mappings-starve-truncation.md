# 212: readers of mappings on two nodes starved a truncation

**Found by** an independent tester of the fixes of the kernel's page cache. a62285d has it too.

**Symptom.** No fault. Processes on two nodes kept reading private mappings of a file, and one of those nodes called `ftruncate`. With eight readers on each node, a call took over 2 s.
In emulated guests with Linux 6.1 and 6.12, one reader on each sufficed, and one call had not returned after 4 minutes.

**Cause.** The page lock is below the inode's, so the truncation restarts to take it. That drops the local pages, and the next fault queues behind the truncation.
The repeated body saw that acquisition, and released all its locks so as not to queue behind it.

**Fix.** A transaction that already holds the page lock continues.

**Test.** `PageCacheTest.TruncationFinishesDespiteTheFillsOfTwoNodes` failed without the fix. With it, the tester's script made about 420 calls in 10 s,
and 153 in 20 s on Linux 6.1, with no stall. A variant with `open(O_TRUNC)` went from 22 to 249 rounds in 10 s.

**Cost.** None.

**Failed attempts and wrong guesses.** Holding an exclusive page lock for up to 100 ms, until the restarted truncation had run, changed nothing.

**Independent check.** The original case passes. About 1,300 serialized changes on three nodes, also with pauses and kills, left no stale byte in a mapping, `sendfile` or `read`, and no call hung.
The fix makes another stall frequent (215). Two nodes that each truncate every 3 ms and read a mapping stalled for 1 to 4 s in 3 of 3 runs, and in none of 3 on a62285d or just before the fix.
With more callers, stalls took up to 11 s, and 17 s with shared mappings. One truncating node, or 30 ms between truncations, caused none.
