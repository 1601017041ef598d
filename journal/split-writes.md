# Write calls that the kernel splits

## Problem

`fuse_direct_io` ends a request after 256 pages or segments, and no field tells the first request of a call from a whole call, or a later one from a new call.
So a small write of many segments was torn, and another node's append could land inside a long one ([721](bugs/721-split-writes.md)).

## Which requests belong to one call

| Option | Verdict |
| --- | --- |
| The thread, the offset and a comparison of the data (the [first design](bugs/95-torn-vectored-write.md)) | Fails for appends: the next call starts at the same offset, and a buffer that changes was appended twice. The successor of a crashed process had to read the caller's memory again |
| The registers | Equal for each call of a loop |
| The thread's count of returned write calls, `syscw` in `/proc/TID/io` | Equal for each new process with the same ID, which [lost writes](bugs/970-reused-thread-id-drops-write.md) |
| That count, the thread's start time, the registers and the handle (chosen) | The restart state needs 40 bytes and no data. It does not count the writes of AIO, io_uring or `splice`, so only the five write calls use it |

## A small call of many segments

| Option | Verdict |
| --- | --- |
| Acknowledge the early requests, and commit with the last | An error in the last makes the call return bytes that were never written |
| Raise `fs.fuse.max_pages_limit` | A setting of the whole machine, which Debian 12's kernels lack |
| The first request writes the whole call from the caller's memory (chosen) | Needs the caller's registers for each request that might be such a first one: all from 256 bytes |

That read is why the first design was deleted: it was on the path of each delivery. A write that only extends a file without `O_APPEND`, through the descriptor that has created it, is therefore not inspected. A reader
can see a prefix of it, which looks like a short write. An overwrite, whose torn state mixes two versions, and an `O_APPEND` record are inspected.

## A long append

It cannot be one transaction, so the append lock keeps its requests together.

- The lock was given up when `i_rwsem` stayed held for 1 s, which breaks cycles through the kernel's locks. It is now kept while the last writer's kernel stack shows the transfer loop.
  Dropping the timeout altogether was not tried, because other holders of `i_rwsem` can wait for other nodes.
- A fence takes the lock away, and the other nodes must not wait. If one of them has appended by the next request, no right place for the rest exists, and the call ends as a short write.
- A reload ends the lock too, but it can wait. It holds new split appends back, and gives those in progress 5 s.
