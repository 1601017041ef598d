# 749: a node with many open files or known directories is slow after a restart or rejoin (open)

**Found by** independent testers. It is the remainder of [158](158-restart-with-open-files-stalls.md) and [482](482-rejoin-slows-a-node-with-many-directories.md).

**Symptom.** After a restart of its process with 20,000 open files, a node made 13 deliveries in 10 s. After a rejoin with 100,000 known directories, it falls 3 s behind at the peak rate.

**Cause.** The node updates the kernel's size of each open file, and checks each directory. Callers have no priority over that work.

**Test.** `SizeUpdateRestartTest.IdleOpenFilesDoNotSlowTheCallsAfterARestart` is an expected failure, with 9,000 files. The rejoin has none, because it shows only on a saturated machine.
