# 643: on multipath, the block server writes one range at a time (open)

**Found by** an independent tester of multipath disks.

**Symptom.** At most 2 writes were in flight under 32 callers, and no log line said so. dm-thin and dm-crypt are probably affected too.

**Cause.** On a raw device `try_write_concurrently` passes `RWF_NOWAIT`, because io_uring's workers could otherwise write after a pause and a takeover. dm-multipath refuses that flag, so each write fails and is repeated by a serial `pwritev2`.
A fix needs threads of the server's own that each pass the lease's check. It was not tried.

**Test.** `QueueDepthTest.WritesOverlapOnADeviceThatRefusesNonblockingRequests` is an expected failure. It uses dm-delay in a guest, and sees 2 writes in flight. On a SCSI disk with the same delay, the same load had 7.
