# 35: a killed caller stays in a large `fallocate`

**Found by** an independent tester of resource limits.

**Symptom.** It took 16.7 s to exit.

**Cause.** The node does not end the call when the kernel interrupts it.

**Open.** No fix has been attempted.

**Expected failure.** `StallTest.KilledCallerLeavesALargeAllocation`.
