# 34: many callers take a node above 256 MiB

**Found by** an independent tester of resource limits.

**Symptom.** 1,000 writers took 1,134 MiB, and 600 directory streams 735 MiB.

**Cause.** Each WRITE request was copied on arrival. Each stream kept 1 MiB of its scan and two batches of 2,048 entries.

**Fix.** Streams keep no batches. Their scans, and the large writes beyond 32 MiB in progress on a mount, share 16 MiB and one temporary file.

**Test.** `NodeMemoryTest.IsBoundedWithManyWriters` and `IsBoundedWithManyDirectoryStreams` fail without the fix. The original case of 1,000 writers peaks at 91 MiB. That of the streams was stopped while it was still creating its files.

**Cost.** A large write can wait for others, and its data can pass through `/tmp`, which is memory if that is a tmpfs. If the active writes
stall while the node serves other calls, one more starts each second, because they may be waiting for a queued append.

**Failed attempts and wrong guesses.** Leaving requests unread was rejected: the kernel's queue is FIFO, and writes wait for other requests.

**Independent check.** 198 writers and 120 directory streams on one mount had no wrong byte or entry, also under pauses of nodes and of the block server. Kills of the node's process gave only the documented EIO and short counts, and the files matched those results. The write queue caused [139](139-write-queue-stalls-appends.md).
