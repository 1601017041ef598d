# 747: two faults of lock servers or their links make callers wait without bound (open)

**Found by** a review of the limits that [40](40-broken-link-and-lock-cycle.md) and [280](280-older-image-without-a-witness.md) had left.

**Symptom.** Some node waits for as long as no lock server is reachable from all nodes. All nodes wait if the block server restarts without a majority of the lock servers, or without those that ran last. Nothing is lost.

**Tests.** `ImpairedNodeTest.CallsReturnWhileNoLockServerReachesAllNodes` and `CallsReturnAfterABlockServerRestartWithoutAMajority` are expected failures. The calls return when the link or the server does.

## A restart with a minority cannot be served safely

Let a set A of lock servers and nodes reach the restarted block server, and let the missing voters B be a majority. A sees the same in two histories:

1. B has failed, and the block server has restarted on the current image.
2. B was cut off from A. The block server restarted, and B admitted other nodes, as a majority must. They confirmed writes. The block server then failed over to a copy from before that boot, and B became unreachable.

In both, the image has everything that A knows, also its mounted nodes. Their clocks show only the length of the outage, and may have been stopped. A cluster that serves in the first history
therefore loses confirmed writes in the second. So counting mounted nodes as voters is no fix, and `retired_lock_servers` is how an operator rules the second history out.
A majority without a server that ran last is the [case of the frozen stores](../high-water-marks.md#what-stays-undetectable).

## What could be fixed

Neither was built.

| Case | Design | Obstacle |
| --- | --- | --- |
| Exactly half of the voters remain, as in the test's two | The half with the lowest id counts as a majority, since any two such sets intersect | It helps only if the right half survives. An odd number of servers has no such case |
| No lock server reaches all nodes | Lock servers relay the connections of the nodes that they reach | A new protocol for membership, locks and the detection of a node's exit, for two faults at once |
