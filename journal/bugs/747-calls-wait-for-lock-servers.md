# 747: two faults of lock servers or their links make callers wait without bound (open)

**Found by** a review of the limits that [40](40-broken-link-and-lock-cycle.md) and [280](280-older-image-without-a-witness.md) had left.

**Symptom.** Some node waits for as long as no lock server is reachable from all nodes. All nodes wait if the block server restarts without a majority of the lock servers, or without those that ran last. Nothing is lost.

**Cause.** Each node needs a connection of its own to every shard's owner, and the servers relay nothing. After a restart, only the lock servers' marks show that the image is not an older one; mounted nodes do not count as voters. No fix was tried.

**Tests.** `ImpairedNodeTest.CallsReturnWhileNoLockServerReachesAllNodes` and `CallsReturnAfterABlockServerRestartWithoutAMajority` are expected failures. The calls return when the link or the server does.
