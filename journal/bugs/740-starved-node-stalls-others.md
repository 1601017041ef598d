# 740: a starved node kept its lease and stalled others

**Found by** independent testers of faults. It was the remainder of [36](36-long-stalls.md#the-slow-node), which has the rejected options.

**Symptom.** A node that got the CPU only for moments, but at least 9 times in a lease, was not fenced. With a turn every 150 ms and a move into a directory at depth 40 in progress, another node's rename took 5.9 simulated seconds.

**Cause.** A renewal proved 9 turns of the event loop, and not that the node kept up with revocations.

**Fix.** The node [gives up its admission](../slow-handoffs.md) once others have waited for its stalls for more than about a lease.

**Tests.** `ImpairedNodeTest.StarvedNodeStallsOthersNoLongerThanADeadOne` is the former expected failure. `StarvedWalkTest` has 42 pairs of pauses and turns, of which 11 took 3.2 to 9.8 s without the fix.
`AwaitedNodeSurvivesSinglePausesWithinItsLease` checks the other direction.

**Limit.** A node whose stalls are under 0.1 s, or that runs for over a fifth of the time, is treated as busy. A call that needs more than 30 such turns, or more than one turn after a pause of over 1.5 s, can still take over 3 s. No test has shown one.

**Cost.** See that entry.

**Wrong guess.** A walk through 40 directories whose locks the starved node had cached took less than 3 s. With short turns, the node must have calls of its own in progress.
