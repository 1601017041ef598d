# 481: a node behind a very slow link stalls others for more than 3 s (partly open)

**Found by** the history checker, with `--nodes 3 --rate 200 --fault-types node-slow-link --seed 5`, which limits one node's link with `tbf` and a queue of 2 s.

**Symptom.** Survivors stalled for 3.6 to 6.5 s in 6 of 12 faults, all at 128 to 1,024 kbit/s. At 2,048 kbit/s and above the longest stall was 2.85 s. No answer was wrong.
A round trip of 0.8 s to the lock server had the same effect.

**Cause.** The node's heartbeats arrived late, but each arrival renewed its lease. A lock leaves only after the journal write and the home write, which share that link.

**Fix.** The node [gives up its admission](../slow-handoffs.md) when others wait for its link, and a heartbeat that has waited in a queue renews nothing.

**Tests.** `ImpairedNodeTest.NodeWithAVeryLongRoundTripStallsOthersNoLongerThanADeadOne` and `LinkFaultTest`. `NoNodeIsFencedIfAllAreEquallySlow` and `SlowNodeThatNobodyAwaitsIsNotFenced` check the other direction.

## What stays open

| Case | Stall | Why | Expected failure |
| --- | --- | --- | --- |
| A walk through 96 directories of a node at 200 kbit/s | 5.4 s | Each lookup takes 56 ms, and no process knows that they are one call | `NodeWithVeryLowBandwidthStallsOthersNoLongerThanADeadOne` |
| A loaded node at 64 kbit/s | Up to 4.0 s | The queue grows slowly, and the abandonment waits in it | `LinkFaultTest` |
| Only the link to the block server has a round trip of 1.3 to 2 s | Up to 6.0 s | A node that streams large writes to a saturated array measures the same, and must not be fenced | `LinkFaultTest` |
