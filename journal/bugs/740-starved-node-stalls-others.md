# 740: a starved node keeps its lease and stalls others (open)

**Found by** independent testers of faults. It is the remainder of [36](36-long-stalls.md#the-slow-node), which has the rejected options.

**Symptom.** A node that gets the CPU only for moments, but at least 9 times in a lease, is not fenced. Others wait for its locks for more than 3 s if it needs more than 13 such turns to release them.

**Cause.** A renewal proves 9 turns of the event loop, and not that the node keeps up with revocations.

**Test.** `ImpairedNodeTest.StarvedNodeStallsOthersNoLongerThanADeadOne` is an expected failure. With a turn every 150 ms and a move into a directory at depth 40 in progress, another node's rename takes 5.9 simulated seconds.

**Fixed part.** A queue of short calls no longer counts, since [their turns are bounded](632-mass-removal-stalls-others.md). The earlier test, in which 40 removals cost 6.9 s, is now `QueuedCallsOfAStarvedNodeStallOthersNoLongerThanADeadOne`.

**Wrong guess.** A walk through 40 directories whose locks the starved node had cached took less than 3 s. The node must have calls of its own in progress.
