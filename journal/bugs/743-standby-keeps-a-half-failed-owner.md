# 743: the standby did not replace an owner that had half failed

**Found by** an independent test of the [standby](../standby.md#three-gaps-that-an-independent-test-found), and by a review of the manual's limits.

**Symptom.** Callers waited for an operator if the owner was slow, could not write, or was cut off from up to half of the nodes. If most nodes were cut off, the failover took about 5 s instead of 3.

**Cause.** A takeover needed a majority of the lock servers to report the owner's silence, or most nodes to report that they could not reach it. An owner that still answers pings meets neither rule.
A node reported only after two of its own timeouts.

**Fix.** Each node probes both hosts on connections of its own. The lock servers report three *partial faults* as well, and the standby first checks that it would do better.
[The decision](../standby-partial-faults.md) has the rules. They are policy only: the fence and the owner record are unchanged.

**Tests.** Four cases of `StandbyMonitorTest` were the expected failures: `OwnerThatMostNodesCannotReachIsReplaced`, `OwnerThatOneNodeCannotReachIsReplaced`, `OwnerThatCannotWriteIsReplaced` and `SlowOwnerIsReplaced`.
The `OwnerStays` cases, `ShortFaultsChangeNothing` and `FaultThatOutlastsAFailoverCausesNoSecondOne` check the other direction.

**Cost.** With a standby, each node has one more connection, with 5 pings a second, and makes 2 refused connection attempts a second. One node's broken link now fences the owner, and all nodes rejoin.

**Open.** A partial fault stalls callers for about 6 s: `OwnerThatOneNodeCannotReachIsReplacedWithinTheStallLimit` is an expected failure. One that begins within a minute of a failover, and stays, still waits for an operator.
