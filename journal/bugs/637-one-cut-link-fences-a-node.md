# 637: one cut link to the coordinator fences a healthy node

**Found by** an independent tester, with a proxy on every link.

**Symptom.** With 10 ms between the lock servers and the block server, a node that lost only the coordinator was fenced, and the holders of its file locks were killed.

**Cause.** A candidate waited for 14 polls, which left 0.1 s of the node's lease. Each poll also took a round trip, and a lost compare-and-write restarted the count.

**Fix.** The wait is 11/40 of a lease in listening time, and outlasts a lost attempt. Polls start at a fixed rate. See [the order of fitness](../fitness.md), which also has the failed attempts.

**Test.** `SlowLinkTest.NodeThatIsCutOffOnlyFromTheCoordinatorKeepsItsLease` failed in 24 of 24 runs without the fix.

**Cost.** A node that reaches the coordinator 0.6 s later than another server, as after a partition, causes a needless takeover. That moves no shard.

**A wrong test.** The changed timing gave one seed of `NodeThatRunsOnlyForMomentsIsRecoveredAsSoonAsADeadOne` a stall of 2,529 ms, above its limit of 2,500. A node that never resumes takes 2,526 ms with that seed, and
[the arithmetic](../membership.md) allows 2,578. The test now runs each of 40 seeds with and without the moments, and compares the two.
