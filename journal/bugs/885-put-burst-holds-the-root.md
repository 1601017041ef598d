# 885: a burst of puts into a new directory stalls for many seconds

**Found by** a developer, in the first step of the [run of 100 million files](../scale.md).

**Symptom.** No fault. Eight nodes that had just joined each put 500 files at once into one new directory, and calls took 10 s. Eight further bursts did not show it.
In the simulator, the same load took up to 183 s.

**Cause.** Each put claims an inode, and then queues for the root. With 48 claims, the reservation takes no further run of inodes, so the next request blocks the node's queue for space.
The put that finds the root full passes its lock to a split, which waits for pages behind that request. A timeout of 200 ms ended this deadlock, and the next put began it again.
Two nodes' counters showed it: 9,000 waits of 1 ms in `fs.full_reservation_pages`, which is 48 timeouts.

**Fix.** The split releases the root as soon as the first request for space is blocked. The queued puts then find the root full, release their claims and wait for the split.

**Test.** `PutBurstTest.NoPutWaitsForASecond`. With 128, 250 and 500 puts on each node, the slowest took 2.0, 44 and 183 simulated seconds without the fix, and 0.44, 0.31 and 0.14 s with it.
Both rows have the fix of [632](632-mass-removal-stalls-others.md).

**Cost.** In that case other nodes get the root before the split.

**Wrong guess.** The stall of almost exactly 10 s suggested a timeout of that length.

**Rejected on paper.** Serving requests for pages before a blocked one for inodes fails when claims of inodes fill the whole reservation page.
