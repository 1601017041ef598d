# 629: puts that wait for the orphan table prevent its growth

**Found by** an independent tester of the documented limits.

**Symptom.** After 15,100 replacements of files that were open on another node, puts gave ENOSPC on an almost empty volume, and the node's creates hung.

**Cause.** A put claims an inode and adds an orphan in one transaction. It kept the claim while it waited for the table. 48 such claims are the inodes' whole share of the reservation page, and
an overflow page of the table is allocated like an inode.

**Fix.** That wait releases the transaction's claims, as those of the upper layers do. Four waits keep theirs. The drain of the free queue and the backing of the journal claim nothing. The holder of a lock
releases it before it waits for space. The reservation manager takes the claims of its own waiters back when they block the first.

That ended the errors, but the original case still had a batch of 27 s on a busy machine. The table grew by one page of 29 entries at a time, and each page's claim queued behind thousands of puts.
The number of concurrent growth transactions now doubles, up to 256, while the table stays too small. The slowest batch then took 1.4 s twice, and 3.3 s at a load average of 143; the control took 0.8 s.

**Test.** `ReplacementTest.PutsThatWaitForTheTableDoNotPreventItsGrowth`. Without the fix, only 492 of its puts succeeded, in 81 s of simulated time.

**Cost.** A put that has waited claims its units again.
