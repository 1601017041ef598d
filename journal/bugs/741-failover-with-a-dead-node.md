# 741: a failover with a dead node stalled for more than 3 s

**Found by** `bench/faults`, in the [measurements of the standby](../standby.md#measurements).

**Symptom.** If a node died together with the block server's owner, the other nodes waited for 3.6 s.

**Cause.** The first admission after the takeover waited a whole lease for the missing node, counted from the new owner's start.

**Fix.** A lease ends within one lease of its grantor's last successful write of the view record. Each lock server's heartbeat has the age of its own last one. If all of them have reported from the new boot,
as the same processes that the record lists, the wait counts from the youngest. A missing node still gets half a lease to connect.
The record's coordinator alone would not do, because the failover may have lost a rival's first writes.

The rule assumes that no second process with a lock server's id has been the coordinator unseen: cut off from the other lock servers, and with all of its writes lost.

**Test.** `StandbyMonitorTest.NodeThatDiesWithTheOwnerDoesNotProlongTheFailover` was the expected failure. `FailoverWaitsAWholeLeaseUnlessAllLockServersReport` and
`FailoverWaitsForTheLeaseOfANodeThatIsCutOffAtTheFence` check the other direction. The models do not have this rule.

**Cost.** After a failover, a paused node can have half a lease instead of a whole one to verify the volume. A cluster without a standby is unchanged.

**Open.** If a lock server is down too, the wait is a whole lease: `NodeAndLockServerThatDieWithTheOwnerDoNotProlongTheFailover` is an expected failure. Two other faults exceed the bound slightly and were not examined: a power loss of the array on a saturated machine, with 3.4 s,
and packet loss before Linux 6.15, with 3.3 s, which is TCP's backoff.
