# 946: One node with a slow link made the standby fence the healthy owner

**Found by** an independent tester. A regression of the fix of [743](743-standby-keeps-a-half-failed-owner.md).

**Symptom.** After an outage of 1.5 s, a node had a round trip of 0.22 to 0.4 s to both hosts. The standby fenced the owner, in 4 of 4 runs.

**Cause.** The node compared different things. The standby's refusal takes one round trip, and the owner's handshake about five, which exceeded the timeout.

**Fix.** A refusal counts only within an eighth of that timeout.

**Cost.** While any node is more than 125 ms from the standby, another node's cut link causes no takeover.

**Test.** `StandbyMonitorTest.OwnerStaysIfANodeIsEquallySlowToBothHosts`.
