# 131: a remote truncation alone gave `sendfile` zeros after a stall

**Found by** an independent tester of the clients.

**Symptom.** One node truncated and rewrote a file while another copied it. Up to 4 of 6,594 copies had zeros, each after 1 or 2 s; between two mounts of one node, 8 of 6,369.

**Cause.** A short fill waits for the kernel's size to fall. If a kernel lock blocked that update for a second, the fill succeeded, and `sendfile` took its padding as data.
Which lock it was in the original runs is unknown. The root's was one candidate ([183](183-sendfile-waits-for-root-lock.md)).

**Fix.** Such a fill fails: see [123](123-zeros-during-local-truncation.md), which also has the cost and what is open. After its first fix, the three original
cases gave no zeros in about 16,800 copies. That is too few to exclude the rarest, which showed in about 1 of 35,000. That fix had also left out the last page.

**Test.** `KernelTruncationTest.OnlyAMappingGetsTheZerosOfTheLastPageWhileTheSizeIsOutdated` holds `i_rwsem` in a page fault during a remote truncation.
On a62285d, `sendfile` then sent 9 zeros after the 4 remaining bytes.

**Wrong guess.** `filemap_splice_read` reads the size after it has taken its pages, so a thread that is preempted in between for a whole remote write could send padding.
Readers with `SCHED_IDLE` on a busy CPU sent no zeros in about 30,000 copies beside one writer, with or without the fix.

**Independent check.** The test fails on a62285d. With one truncating writer, about 3,000 copies had no zeros and no error, also beside `chmod`, `link` and changes of attributes.
