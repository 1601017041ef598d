# 139: the write queue stalled appends for over a minute

**Found by** an independent tester of the fixes for space and memory.

**Symptom.** No fault. Two nodes appended records of 1.5 MB to the same 100 files. The slowest append took 77 s and 75 s in two runs,
and 9 s before the fix of [34](34-memory-of-many-callers.md). Runs with 8 and 70 files did not stall.

**Cause.** The active writes of each node waited for append locks, whose holders had their next write in the other node's queue.
Only the queue's timeout started one write each second.

**Fix.** A write that another mount's append waits for moves to a second queue, which has 16 MiB more.

**Test.** `WriteQueueTest.RemoteAppendDoesNotWaitForTheQueueOfTheLockHolder` timed out without the fix. In the original case the slowest append takes 5 s.

**Cost.** Up to 16 MiB for each mount.

**Failed attempts and wrong guesses.** None.
