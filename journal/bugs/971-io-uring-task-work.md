# 971 to 973: an operation of io_uring was taken for an unrelated system call, and data was lost

**Found by** an independent tester. 502501e2 has 972 and 973, and no release has 971.

**Symptom.** No fault was needed. Each case has a linked write of io_uring with `O_DIRECT`.

| Bug | The thread's other call | Result | Test in `IoUringTaskWorkTest` |
| --- | --- | --- | --- |
| 971 | `write` to a socket | 100 of 100 later overwrites by io_uring returned success, and stored nothing | `OverwriteAfterALongWriteIsStored` |
| 972 | `write` to a socket | Appends with `RWF_APPEND` overwrote about 120 returned appends of another node in 300 calls | `AppendAtTheExitOfAWriteOverwritesNoRemoteAppend` |
| 973 | `ftruncate` of another file | The kernel's rollback of a refused append removed 7 to 9 returned appends in 300 calls | `RollbackAtTheExitOfATruncationRemovesNoRemoteAppend` |

**Cause.** The kernel issues a linked operation as task work, when its thread returns from whichever call it is in. `/proc/TID/syscall` still shows that call, and the node took its number and flags for those of the request.

**Fix.** `read_request_registers` also reads the kernel stack, and reports a thread in `task_work_run` as one in `io_uring_enter`. It serves the decoding of calls, and the filling of a read buffer before Linux 6.12, which had the same mistake.
The other readers serve requests that io_uring sends only from its worker threads, or choose only between a success and EINTR.

A split write needs positive proof instead, because its later requests can be answered without a write. The stack must show `vfs_write` or `vfs_writev`, which only the write calls use, in addition to the
[identity of the call](970-reused-thread-id-drops-write.md). And only a call whose first request has written all of it now skips any request. Before, each long write did that for a request below its last offset.

**Test.** All three failed in both runs without the fixes. The fix of 970 alone already passes the first. The tester's three scripts pass. The read buffer has no test.

**Cost.** Four more reads of procfs for each inspected call, and each request of a split write. A delivery has none. A kernel without symbol names shows no frames, so it keeps 972 and 973, and its split writes are not joined.
