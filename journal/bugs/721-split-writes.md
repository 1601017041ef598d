# 721: A write of many segments was torn, and other appends could land inside a long one

**Found by** an independent tester, as [95](95-torn-vectored-write.md). Its fix was then deleted, and its test weakened from 600 segments to 96.

**Symptom.** A reader or a crash could see a prefix of a small write of over 96 segments. After a fence, or a page fault of over 1 s, another node's append could land within a split append.
Another tester showed that for reloads too: of 217 appends of 2 MiB during 20 reloads, 4 were interleaved and 4 short.

**Cause.** The kernel splits such a call into requests, and each was a change of its own.

**Fix.** See [the design](../split-writes.md). The first request of a small overwrite or `O_APPEND` write writes all of it. The append lock outlasts a page fault, and a reload waits for the call. An append that another has followed
during a fence or a crash returns the bytes that it has written, and writes no more.

**Test.** `VectoredWriteTest.SmallWriteOfManySegmentsIsAtomic` and `VectoredWriteRestartTest.LaterSegmentsAreNotWrittenAgain` are restored. The first,
`SmallAppendOfManySegmentsIsAtomic` and the first three tests of `SplitAppendTest` failed without the fix, and the second did not finish. Two tests that required the bug are gone.

**Cost.** One read of procfs for each overwrite or `O_APPEND` write from 256 bytes, and for each request from 256 KiB. It was not timed. A long append can also be short if another node extends the file meanwhile,
by a truncation or a write beyond the end. A slow page fault in an append now delays the other nodes' appends, as on ext4.

**Second fix.** Extensions through every descriptor but the one that has created the file are now inspected, and so are the calls of 32-bit programs on x86.
`VectoredWriteTest.SmallExtensionOfManySegmentsIsAtomic`, `SmallAppendByTheFlagOfTheCallIsAtomic` and `SmallWriteOfA32BitProgramIsAtomic` failed without it. The read of procfs did not show in the median
of 300 writes of 4 KiB: 0.55 to 0.86 ms with it, and 0.56 to 0.75 ms without, in three runs on a loaded machine.

**Bugs of the first fix.** [970](970-reused-thread-id-drops-write.md) and [971](971-io-uring-task-work.md) lost writes.

**Open.** A prefix is still visible for a write of many segments by AIO or io_uring, or one that extends a file without `O_APPEND` through the descriptor that has created it
(`VectoredWriteTest.SmallExtensionByTheCreatingDescriptorIsAtomic`). ext4 gives the same: during 5,000 calls with 600 segments, 29,585 of 54,559 concurrent `fstat` calls saw a prefix.
Unlike on ext4, a fence can let another append into a split append of those callers.

**Why it stays.** In Linux 6.1 and 6.12, `fuse_direct_io` (`fs/fuse/file.c`) builds each request from at most `max_pages` pages, and waits for its reply before it builds the next. `struct fuse_write_in`
has the handle, offset, size, flags and lock owner, and nothing about the rest of the call or the number of pages. The first 256 one-byte segments of a `writev` to a new file are thus
the same request as a delivery's whole `write` of 256 bytes, whose reply promises that it is durable and visible. Only the caller's registers differ, so a fix needs a read of procfs in each delivery.
The registers of AIO and io_uring do not identify the operation at all. After a fence, the rest of their append is therefore the same request as their next append. Refusing both with EINTR would fail ordinary appends, and was not built.
