# 931: two late replies made a healthy lock server hand over its shards

The fix of [912](912-starved-server-stays-by-luck.md) caused it.

**Found by** `RandomFaults.KeepSafetyAndEndInRecovery`, when other changes shifted its seeds. It failed on 1 of 1,200, always with a single node.

**Symptom.** With spikes of 150 ms on 1% of the segments, a server left the view for 5 leases after all faults had ended.

**Cause.** A node reports the mean of three round trips, so one late reply marks a server for 0.3 leases. Two covered the half lease that a hand-over needs.

**Fix.** A hand-over also needs three slow replies.

**Test.** `SlowServerTest.StaysAfterTwoLateRepliesToTheOnlyNode`.

**Cost.** None with several nodes. With one, a hand-over can take a heartbeat longer.
