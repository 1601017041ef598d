# 942: a standby kept its old timeout after a change of the lease

**Found by** an independent tester of the operator's tools.

**Symptom.** After the manual's steps had raised `lease` to 20 s, the standby still fenced an owner that paused for 3 s.

**Cause.** Those steps restart no block server, and nothing compared the standby's setting with the cluster's.

**Fix.** The standby takes the lease from the view record on its device.

**Test.** `StandbyMonitorTest.TimeoutFollowsAChangeOfTheLease`.
