# 603: On multipath, the fence aborted nothing

**Found by** an independent tester, who read the kernel's source and delayed one write inside an emulated array.

**Symptom.** After a failover, a write of the old owner replaced data that the new one had synced.

**Cause.** `dm_pr_preempt` of Linux 6.1 and 6.12 does not copy its `abort` argument, so the array got a plain PREEMPT and kept the commands that it had accepted.
The test held its write in the old host's multipath queue, where no abort is needed.

**Fix.** No reservation command passes through device-mapper. The server opens the paths that sysfs lists, registers each, and preempts on the first that answers.

An interrupted takeover used to count as a fence if this host held the reservation. An array can move the reservation before its abort has ended, so now only the stored key shows that, which is written afterwards.
A takeover that dies between the two needs the fence command.

**Test.** `ReservationTest` holds a write below the target, and requires that the array aborts it before `take-over` ends. With 502501e2 the write succeeded. The test now uses iSCSI over loopback, because an abort deadlocks the target's loopback fabric.

**Cost.** A container needs the device nodes of the paths too. Without them the reservation counts as unavailable.
