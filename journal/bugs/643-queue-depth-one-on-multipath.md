# 643: on multipath, the block server wrote one range at a time

**Found by** an independent tester of multipath disks.

**Symptom.** At most 2 writes were in flight under 32 callers, and no log line said so. dm-thin and dm-crypt were probably affected too.

**Cause.** On a raw device the server passed `RWF_NOWAIT` to io_uring, whose workers could otherwise write after a pause and a takeover. dm-multipath refuses that flag, so each write failed and was repeated by a serial `pwritev2`.

**Fix.** Concurrent writes use Linux AIO, for files too. `io_submit` has no workers: it blocks in the calling thread, which the write lease's timer holds back, as for `pwritev2`. So no flag is needed, and the program no longer links liburing.
A write that is blocked inside that call is in the old host's kernel, and is left to the fence as before.

**Test.** `QueueDepthTest.WritesOverlapOnADeviceThatRefusesNonblockingRequests` uses dm-delay in a guest. Its script saw 2 writes in flight before the fix, and 8 after it. The tester's multipath case now has 17 on one path.
`WriteRingTest.FailedWritesDoNotAffectOthersBeyondTheQueueDepth` covers writes that `io_submit` refuses.

**Cost.** The kernel destroys an AIO context only after a grace period of RCU, which took 70 to 90 ms on a loaded machine. The server therefore reuses its contexts, and pays that once, at its exit. A killed server's sockets and lock last that much longer.
Each writing thread takes 128 of the 65,536 requests of `fs.aio-max-nr`. fio showed no loss for a preallocated file on ext4, in two runs each:

| Writes a second | io_uring | AIO |
| --- | --- | --- |
| Random 4 KiB, depth 128 | 48,602 and 43,333 | 42,696 and 47,824 |
| Four sequential 64 KiB, then `fdatasync` | 7,665 and 8,436 | 9,951 and 9,027 |

**Wrong guess.** The bug's first note said that a fix needs a pool of threads that each pass the lease's check. That would cost two wakeups for each write, and a thread for each one in flight.
