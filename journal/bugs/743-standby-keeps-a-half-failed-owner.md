# 743: the standby does not replace an owner that has half failed (open)

**Found by** an independent test of the [standby](../standby.md#three-gaps-that-an-independent-test-found), and by a review of the manual's limits.

**Symptom.** Callers wait for an operator if the owner is slow, cannot write, or is cut off from up to half of the nodes. If most nodes are cut off, the failover takes about 5 s instead of 3.

**Cause.** A takeover needs a majority of the lock servers to report the owner's silence, or most nodes to report that they cannot reach it. An owner that still answers pings meets neither rule.
A node reports only after two of its own timeouts. No fix was tried.

**Tests.** Four cases of `StandbyMonitorTest` are expected failures: `OwnerThatMostNodesCannotReachIsReplaced`, which had allowed 6 s, `OwnerThatOneNodeCannotReachIsReplaced`, `OwnerThatCannotWriteIsReplaced` and `SlowOwnerIsReplaced`.
