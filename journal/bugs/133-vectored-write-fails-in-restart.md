# 133: a write of many segments gave EIO in a restart, but took effect

**Found by** an independent tester of the last fixes, who also wrote this fix. Nobody else has checked it.

**Symptom.** A node's process was killed four times while six callers repeated a `pwritev` of 600 segments. In two runs, 3 and 7 calls
failed with EIO although their data was written. With 60 segments, none failed.

**Cause.** The first request [writes the whole call](95-torn-vectored-write.md). The next process answered it with that length, which the kernel rejects.

**Fix.** It answers with the request's length, and reads the caller's other segments again so as to recognize the later requests.

**Test.** `VectoredWriteRestartTest.CallInProgressReturnsItsLength` failed 4 of 4 runs without the fix, and passed 32 with it. The original case had no error in 972 calls.

**Later fix.** If the process died after the first reply, the next one wrote the remaining segments over another node's later write. The shared memory now records
how far the call has been answered. `VectoredWriteRestartTest.LaterSegmentsAreNotWrittenAgain` failed without that.

**Still open,** by reading. If the caller's memory is unreadable for 10 s, the call gives EIO, or its later segments are written again. That has no test.
