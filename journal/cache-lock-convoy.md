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
