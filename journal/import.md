# Import

## Problem

`rsync` copied 44 files a second: each file takes six or more durable calls, one after the other. 300 million files would take 79 days.

## Decisions

| Question | Choice | Rejected, not built |
| --- | --- | --- |
| Small files | Batches of puts with their attributes, so a file takes one transaction and shares its flush | More threads on system calls: the kernel serializes the creations of one directory |
| Sparse, special and large files | A temporary name | Holes in the request: such files are rare in mail |
| The unit of work | The next 128 names of a directory, on a stack | A whole directory: one of 2 million entries would have one thread |
| What has changed, and hard links | See [the comparison](import-comparison.md) | |
| Several nodes | Each walks all directories, and copies the files of those whose path has its hash | By file name: all nodes would contend for every directory |

Users own the directories of both trees, and the import runs as root. So every entry is opened with `O_PATH | O_NOFOLLOW`, and used only through that descriptor.

## Counts

The repeated runs here compared no content.

`bench/import` with 40,000 messages of 15 kB on average in 200 Maildirs, on one node of an overloaded machine: 5,961 files a second, 2.7 s for a repeated run, and 7.3 s for the verification.
With 400 Maildirs, a file took 1.17 commits, 0.31 durable writes and 148 µs of CPU time in all daemons. The node's one thread has no hot spot above 15%, which is copying of bodies.

On an idle machine with 32 vCPUs, 60,000 such messages in 300 Maildirs took 4.2 and 4.3 s, **14,000 files a second** and 213 MB/s. A repeated run took 4.7 s, and the verification 11.6 s. The source was in the page cache.

## Wrong guesses

On a loaded machine, a put spent most of its time waiting for locks and for its reservation. Reservations of four times the size, and 256 prefetched inode locks instead of 32, gained 3 to 10% there. On the idle machine they
made 13,909 files a second against 14,216, and were dropped.

Two `thread_local` arrays of 64 KiB for extended attributes made every server fail with "cannot serve metrics". Thread-local storage is part of each thread's stack, and the metrics
server starts its threads with a small one.
