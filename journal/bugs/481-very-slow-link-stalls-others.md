# 481: a node behind a very slow link stalls others for more than 3 s (partly open)

**Found by** the history checker, with `--nodes 3 --rate 200 --fault-types node-slow-link --seed 5`, which limits one node's link with `tbf` and a queue of 2 s.

**Symptom.** Survivors stalled for 3.6 to 6.5 s in 6 of 12 faults, all at 128 to 1,024 kbit/s. At 2,048 kbit/s and above the longest stall was 2.85 s. No answer was wrong.
A round trip of 0.8 s to the lock server had the same effect.

**Cause.** The node's heartbeats arrived late, but each arrival renewed its lease. A lock leaves only after the journal write and the home write, which share that link.

**Fix.** The node [gives up its admission](../slow-handoffs.md) when others wait for its link, and a heartbeat that has waited in a queue renews nothing.

**Tests.** `ImpairedNodeTest.NodeWithAVeryLongRoundTripStallsOthersNoLongerThanADeadOne` and `LinkFaultTest`. `NoNodeIsFencedIfAllAreEquallySlow` and the three tests with `IsNotFenced` in their names check the other direction.

**On real mounts,** with `--concurrent-faults 1 --faults 8` and seeds 5 and 6, once each:

| Rate, kbit/s | Longest stall of each fault, s |
| --- | --- |
| 128 to 256 | 2.2; 2.3; 2.6; 2.6; **4.0; 5.0** |
| 512 to 1,024 | 2.4; 2.5; **3.6; 4.1; 4.2** |
| 2,048 to 4,096 | 1.1; 1.2; 2.1; 2.3; 2.3 |

So the original reproduction still fails. Runs with earlier limits had stalls of up to 5.9 and 7.9 s.

## What stays open

| Case | Stall | Why | Expected failure |
| --- | --- | --- | --- |
| A walk through 96 directories of a node at 200 kbit/s | 5.4 s | Each lookup takes 56 ms, and no process knows that they are one call | `NodeWithVeryLowBandwidthStallsOthersNoLongerThanADeadOne` |
| A loaded node at about 1 Mbit/s or less | See above | In the real case that was traced, directory moves needed many handoffs at a round trip of 20 to 140 ms. That looks like a steady load of short calls | `LinkFaultTest` |
| A round trip of 0.9 s, and 20 ms on all other links | 3.6 s | The replay takes 27 round trips | `LinkFaultTest` |
| Only the link to the block server has a round trip of 0.9 to 2 s | Up to 6.0 s | A node that streams large writes to a saturated array measures the same, and must not be fenced | `LinkFaultTest` |
