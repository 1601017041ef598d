# A lock convoy in the block server's cache

## Problem

The one call made 57,000 deliveries a second with 72% of the CPU time idle, and 51,000 [without a disk](block-server-at-the-peak.md). Three earlier guesses blamed the disk.

## Measuring the wait

64 nodes with 16 threads each, on a machine that also ran other work.

| Step | Result |
| --- | --- |
| The daemons' latency histograms | Of a put's 34 ms, 24 were its journal write, and 20 of those passed inside the block server |
| Its counters | A commit took 1.2 ms and only 4% of the writes were late for one, so they waited before they were logged |
| `perf record -e cs -c 1 --switch-events --call-graph dwarf` on two event loops | They slept for 71% of the time, 0.5 ms at a time, on the mutexes of the cache's shards |
| `perf record` | 12% of the server's samples zeroed huge pages, under those mutexes |

A record locks about 5 of the 60 shards, and a batch of home writes most of them. A loop that sleeps on one keeps the others, so one slow holder puts all eight loops to sleep, and they then wake
each other one at a time. A profile of CPU time does not show this, and neither did `commit_benchmark`.

## Decision

| Change | Reason |
| --- | --- |
| Up to 2,048 shards of at least 128 blocks | Two records share a shard in 1% of the cases instead of 35% |
| A mutex that spins for 20 µs | That of glibc spins for less than a holder's copy takes, and ThreadSanitizer allows a thread only 64 of them |
| A thread populates the cache's memory ahead of its use | No page fault under a lock. The shards take blocks from one arena, so an idle server stays small |

Not built: a lock for each page, taken under one shard's mutex at a time. It has no waits while holding a mutex, but doubles the lock operations, and every other user of a page would have to wait for it.

## Result

An otherwise idle machine with 32 vCPUs, `bench/targets peak` with host names and 8 CPUs for the servers, three alternating runs. The three changes were not measured apart.

| | Before | After |
| --- | --- | --- |
| The one call, 16 threads on each of 64 nodes, deliveries/s | 51,755 (43,695 to 53,595) | 86,625 (75,482 to 88,425) |
| Its p99, ms | 79 (68 to 103) | 35 (33 to 68) |
| The server's CPU time for one, µs | 68 | 51 |
| POSIX calls, 8 mounts, deliveries/s | 34,601 (32,530 to 34,756) | 35,509 (33,209 to 35,967) |
| A durable write of theirs in the server, ms | 2.3 | 2.05 |

## The next limit: the disk

With the one call the disk is then busy for 83% of the time at 1.2 GB/s, and a commit of 1.4 MB takes 2.5 ms. A put writes 14.5 kB: 6.1 to the log, 1.6 of parity and 6.8 in place. At the 1.9 GB/s
that `fio` gets with requests of 1 MiB, 130,000 a second would leave no idle time at all. The virtual disk serves one request at a time, for about 13 µs and its bytes.

With POSIX calls, a commit of 240 kB takes 0.97 ms and the next starts at once, so a write waits for 1.5 of them. The thread computes for about 0.4 ms of that. It waits three times: for its writes, for the log's inode,
which `fdatasync` writes on an ext4 without a journal, and for the flush.

| Change | Gain by itself |
| --- | --- |
| Byte parity with explicit vectors. Clang loaded 4 bytes at a time | 7.6 to 21 GB/s in the CPU's cache. It had been a quarter of the thread's samples |
| Huge pages for the buffers of direct I/O | Not measured alone |
| A loop waits first for the commit if the last one outlasted `--flush-latency` | For a durable write on a loaded machine, 0.46 timer updates became 0.01, and 1.3 calls of `epoll_wait` 0.8 |

**Overlapping commits are still not built.** The design: each slot's descriptor states the durable position, K commits in flight need 2K slots, a valid group after an invalid one proves damage only if it is stated as
durable, and a restart erases the K groups after the head. But the disk is already busy for 73% of the time with 1,040 commits a second. Each further one adds a flush of 0.1 ms and up to 64 KiB of parity,
so twice as many would saturate it.

## After these changes

One run each on the idle machine, with [pacing](commit-pacing.md).

| | Result | Target |
| --- | --- | --- |
| The one call | 90,185/s, p99 32 ms, 44 µs in the server | 120,000/s |
| The same at 40,000/s | p50 2.0 ms, p99 6.1 ms | 6 ms |
| `bench/targets mail-sizes` | 12,337/s and 645 MB/s, which is 39% of the 1,639 MB/s of `fio --rw=write --bs=1M --direct=1 --ioengine=libaio --iodepth=4` | 80% |

With mail sizes the disk writes 1.33 bytes for each that it is sent, because a quarter of them are in bodies that pass through the log. That alone bounds the result at 75%. The rest was not analysed. One candidate is that the
four streamed writes all wait during each sync of the image.
