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
