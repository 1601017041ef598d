# 642: a failed node's journal goes to a slow node

**Found by** an independent tester, with a proxy on every link.

**Symptom.** An idle node 0.2 s from the block server replayed the journal, and the others stalled for 6.5 s.

**Cause.** The coordinator chose the node with the fewest tickets and the latest heartbeat.

**Fix.** Each heartbeat has the node's round trip to the block server. The coordinator minimizes that time, but at least 10 ms, multiplied by the node's tickets with the new one.

**Test.** `SlowLinkTest.NodeWithASlowLinkToTheArrayDelaysNoRecovery`. Its first version asserted that the slow node starts no replay, and passed without the fix. It now limits the time of the recovery, and failed in 9 of 24 runs with a constant in place of the round trip.

**Cost.** The block client reads the clock twice for each request that it times, one at a time. It sends nothing more.
