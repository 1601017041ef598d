# 953: on a full volume, every node took its own turn to find no space

**Found by** an independent tester of the limits of scale.

**Symptom.** With 64 nodes on a full volume, a call waited 9.7 s for its ENOSPC.

**Cause.** Before ENOSPC, a node takes the space lock exclusively and makes all others return what they hold. Each waiting node repeated that.

**Fix.** The turns [coalesce](../../docs/lock-protocol.md#coalescing), like renames onto one name. A holder that finds no unit for its first request ends the queued requests for the same kind and the same right to the reserve.
Only those that arrived before its grant are ended, so the volume was full at a moment during each of their calls. A holder that finds space ends none.

**Tests.** In `ClusterWideShortageTest.NodesThatFailAtOnceShareTheSearchForSpace`, 32 nodes took 732 simulated ms without the fix and 59 with it, against 24 for one node.
`EveryFreedBlockGoesToOneOfTheNodesThatCompete` guards against a false ENOSPC. The original case was not repeated on real processes.

**Remainder.** While freed space trickles in, each node that gets some still takes a turn.
