# 36: overlapping faults stall for more than 3 s

**Found by** independent testers of locks and of resource limits.

**Symptom.** A node's death, and the coordinator's 1.7 s later, stalled others for 3.7 s. One slow node stalled them for up to 4.5 s.

**Cause.** A new coordinator renews every lease. A slow node keeps its lease.

**Open.** No fix has been attempted.

**Expected failure.** `StallTest.CoordinatorDeathLateInALeaseDoesNotExtendTheStall`, `SlowNodeStallsOthersNoLongerThanADeadOne`.
