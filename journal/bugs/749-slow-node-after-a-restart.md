# 749: a node with many open files was slow after a restart

**Found by** independent testers. It is the remainder of [158](158-restart-with-open-files-stalls.md).

**Symptom.** After a restart of its process with 20,000 open files, a node made 13 deliveries in 10 s.

**Cause.** The new process must update the kernel's size and owner of each open file. It started all updates at once, on 256 and 64 helper threads.
Each request of a caller queued behind those of the helpers, and an update that a caller needed behind all the others.

**Fix.** Four tasks update the restored files, each with one SETATTR for both the size and the owner. A request that depends on a file's size starts that update itself, as it always did.

**Wrong guess.** Limiting only the sizes gave 12 deliveries a second for 7 s. The first new view then refreshed the owner of every open file, with two more threads for each. That refresh now leaves the restored files to the same four tasks.

| 18,000 open files, one caller, tmpfs, a busy machine, one run each | Before | After |
| --- | --- | --- |
| Deliveries a second before the kill | 206 to 275 | 377 to 379 |
| During the updates | 1 to 3 | 252 to 323 |
| Duration of the updates | 10 s | 6 s |

**Test.** `SizeUpdateRestartTest.CallsAfterARestartQueueBehindFewUpdatesOfIdleFiles` replaces the expected failure, which compared durations. Without the fix it finds 3,524 updates in progress and 806 refreshes of an owner.

**Cost.** Where a read of an inode is slow, the last idle file gets its update later than with 256 threads.

**Not changed.** A rejoin with 100,000 known directories leaves a node 3 s behind at the peak rate. Its checks [already yield to callers](482-rejoin-slows-a-node-with-many-directories.md), and take CPU time that a saturated machine does not have.
