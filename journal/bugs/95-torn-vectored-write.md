# 95: a small write of many segments is torn

**Found by** an independent tester of the clients.

**Symptom.** A reader saw part of a 4,800-byte `pwritev` of 300 segments.

**Cause.** The kernel ends a request after 256 segments, and each request is a transaction.

**Fix.** If procfs shows a vectored write of many segments and up to 256 KiB, the node reads them from the caller's memory, and
writes all in the first request's transaction. It acknowledges the later requests after comparing their data.

**Test.** `VectoredWriteTest.SmallWriteOfManySegmentsIsAtomic` failed without the fix. Two more tests cover offsets and
`RLIMIT_FSIZE`. The tester's script saw 2,696 whole reads and no torn one.

**Cost.** One read of procfs for each write from 256 bytes to 256 KiB without `O_APPEND`. It was not measured.

**Still open.** procfs does not show the call of io_uring, a 32-bit program, or a process outside the node's PID namespace or ptrace
access (`KernelFileStateTest.SmallIoUringWriteOfManySegmentsIsAtomic`). A reader can also see a prefix of such an append.

**Not built.** Holding back the first request's data until the last arrives would lose it if a later segment is unreadable, because the
call then returns the acknowledged length. Writing an append in advance would duplicate its end if the node restarted between two requests.

## Independent check

A model of vectored writes of up to 1,024 segments, appends and truncations on two nodes, under signals and partly from a mapping of the same file, was
right in 273 rounds. Polled `io_submit` writes completed. A restart [gave EIO](133-vectored-write-fails-in-restart.md).

## An attempt at the remainder

A [prototype](../../experiments/vectored_append/changes.patch) appended a whole `writev` in its first request. While another thread changed the last segment,
20 appends of 191,840 bytes in all left 219,840, in 2 of 2 runs. The size was right without it. The offset of an append does not show whether a request
starts a call, so one whose data has changed is appended again. That is worse than a visible prefix. Acknowledging without the comparison was not built:
it could drop a new call after one that a fault had ended early.

## Why the call is not failed instead

`fuse_write_in` has an offset, a size and the descriptor's flags, but no segment count and no mark of a last request. The first request of a hidden caller's
split call therefore equals a whole `write` of the same bytes, and `fuse_direct_io` sends the second only after its reply. It can be refused only together with every write
of 256 bytes or more. A visible append could be refused or shortened, but that would break programs that append 1,024 segments at a time, and never read concurrently. Neither was built.

This was checked in `fs/fuse/file.c` of Linux 6.1.197, 6.12.124 and upstream commit 637315cb400e:

- `fuse_get_user_pages` takes a page for each segment, and stops at `max_pages`. `fuse_direct_io` passes only that request's offset and length to `fuse_send_write`, never the remaining count.
- Only an asynchronous call through `fuse_direct_IO` can send a request before the previous reply, and a reply cannot wait for a request that may not exist.
- An error for a later request makes the call return the bytes so far (`res > 0 ? res : err`), so the prefix stays.
- In 6.1 and 6.12, the limit of 256 pages is the constant `FUSE_MAX_MAX_PAGES`. Reading the request with `splice` does not show the segments either, because `fuse_copy_page` (`fs/fuse/dev.c`) copies user pages.

## Verdict: legal, and the fix is deleted

ext4 does not exclude readers during a write, and shows them parts of one. `Ext4ComparisonTest.ReaderCanSeePartOfAWriteOfManySegments` finds a torn read on both filesystems.
The promise is now 256 KiB in up to 96 segments: 64 whole pages and two partial ones for each segment fit the 256 pages of one request.
`VectoredWriteTest.WriteOf96SegmentsAnd256KibibytesIsAtomic` tests that bound.

The [deleted code](../../experiments/vectored_write/changes.patch) read procfs for each write from 256 bytes to 256 KiB, which is nearly every delivery, and had its own
restart table. Its gain in speed was not measured.

That verdict was [reversed](721-split-writes.md), and the comparison with ext4 is gone.
