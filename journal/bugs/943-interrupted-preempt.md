# 943: a path that failed during the preempt ended the failover for good

**Found by** an independent tester, in an emulated guest with two paths for each host.

**Symptom.** One of the standby's paths failed while the array executed its PREEMPT AND ABORT. Every later attempt got a reservation conflict, although the other path worked.

**Cause.** The array had moved the reservation to the failed path. Each repetition named the old owner's key, which no longer existed.

**Fix.** After a failed preempt, the host preempts its own key. That yields the reservation only if one of its paths holds it. It counts as a fence only if a write met a conflict before the host registered,
because it also succeeds on a device without any reservation. It follows an abort of a temporary key, which the array executes after the first abort has ended. Linux's target has a mutex for that.

**Failed attempt.** The first version had no temporary key, and passed the tester's script. In the new test it hung the target: that spins, with a lock held, until the first command has released the registration, and that command then never ended.

**Test.** The last case of `ReservationTest` cuts the path during the abort. The takeover must wait for the held write, and then succeed.

**Remainder.** If the process dies during its preempt, or the path that holds the reservation returns between two attempts, the host cannot tell how it became the holder, and needs the fence command ([603](603-multipath-preempt-without-abort.md)). No real array has run this.
