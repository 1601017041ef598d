# 481: a node behind a very slow link stalls others for more than 3 s (open)

**Found by** the history checker, with `--nodes 3 --rate 200 --fault-types node-slow-link --seed 5`, which limits one node's link with `tbf` and a queue of 2 s.

**Symptom.** Survivors stalled for 3.6 to 6.5 s in 6 of 12 faults, all at 128 to 1,024 kbit/s. At 2,048 kbit/s and above the longest stall was 2.85 s. No answer was wrong.
A round trip of 0.8 s to the lock server has the same effect.

**Cause.** The node's heartbeats arrive late, but each arrival renews its lease. A lock leaves only after the journal write and the home write, which share that link.

**Options, all on paper.**

| Option | Why not |
| --- | --- |
| A heartbeat renews nothing while every round trip of the node exceeds a quarter of a lease | The last heartbeat from before that measurement is in the queue for up to 2 s, and a lease follows it. That is 2.7 to 4.2 s. It also kills the lock holders of a slow node that delays nobody |
| The node abandons its admission when a journal write has taken a second | An overloaded array would fence all nodes. The report also waits in the queue |
| A shorter lease | It bounds the stall, and fences healthy nodes on a busy machine |

A bound of 3 s needs the coordinator to count a lease from the heartbeat's sending, which it could bound by its own previous reply. That was not built.

**Tests.** `ImpairedNodeTest.NodeWithVeryLowBandwidthStallsOthersNoLongerThanADeadOne` and `NodeWithAVeryLongRoundTripStallsOthersNoLongerThanADeadOne` are expected failures in simulated time, so they fail once the bug is gone.
A path walk takes 5.4 s at 200 kbit/s, and 4.2 s with a round trip of 0.9 s. At 100 kbit/s the node was fenced in time. They replace a test on real mounts, which limited no bandwidth and could only pass or skip.
