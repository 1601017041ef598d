# 741: a failover with a dead node stalls for more than 3 s (open)

**Found by** `bench/faults`, in the [measurements of the standby](../standby.md#measurements).

**Symptom.** If a node dies together with the block server's owner, the other nodes wait for 3.6 s. Two other faults exceed the bound as slightly: a power loss of the array under load, with 3.4 s, and packet loss before Linux 6.15, with 3.3 s.

**Cause.** The first admission after the takeover waits a whole lease for the missing node, counted from the new owner's start. That entry has the rejected ways to count from an earlier time. Packet loss waits for TCP's backoff.

**Test.** `StandbyMonitorTest.NodeThatDiesWithTheOwnerDoesNotProlongTheFailover` is an expected failure. The other two have none: one needs a saturated machine, and the other the real timing of an older kernel.
