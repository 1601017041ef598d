# What the block server waits for

## Problem

Four figures were unexplained or missed: [mail sizes](cache-lock-convoy.md#after-these-changes) at 39% of the disk's bandwidth, the one call at 92,600 a second, a durable write of 1.8 ms with a flush of 1 ms, and a stall of 101 ms in an open loop.

`experiments/commit_stages/switches.patch`, on 5b1013f1, times each stage and has switches that change while a cluster runs, so one run compares several designs in phases of 2 s.
**The runs with 64 nodes had 1 to 28% of steal time, and the others shared the machine and its disk.** Each cell is one phase unless a range is given. They show causes, not rates.

## Streamed writes

A streamed write kept one of four workers through the sync of the image, which took 60% of the time, so the disk drained. The sync now has its own thread. A checkpoint's stamp no longer waits for it either.

| | The worker waits for the sync | It does not |
| --- | --- | --- |
| 32 writers of 16 MiB in calls of 512 KiB on 8 nodes, s; 8 alternating runs | 0.82 (0.74 to 1.19) | 0.60 (0.57 to 0.66) |
| Mail sizes, 64 nodes of 8 mounts: deliveries/s; MB/s on the disk | 11,278; 731 | 11,799; 1,033 |
| The same with one mount | 8,902; 808 | 10,339; 773 |

The first column emulates the old behavior with a switch. Queue depths of 2, 4 and 8 were equal in the first row. **The target of 80% stays missed.** The disk writes about 1.45 bytes for a byte of mail, so 69% is the bound.

With 8 mounts the limit moved to `fallocate`, which waits for the image's direct writes and holds back the next. It ran for 71% of the time instead of 11%, and 22 requests waited for it on average, in the 32 workers that also serve reads.
Each event loop now gives allocations two workers at most. That change has a test, but no timing.

## The stall

The one call at 40,000 a second had bursts of allocation requests that took 130 to 200 ms, at 3.4, 6.7 and 10.0 s. A node fills a chunk of 8 MiB every 3.3 s, and all 64 had started together.
Each of a node's 16 writers then asks for the next chunk and waits. The server allocates one range at a time, about 200 in a burst, at 0.6 ms each.

That looked like the cause of the stall, although the original run had no such timers. [Later runs](#the-remedy-gained-nothing) did not confirm it. **The stall is not fixed.**

| Other suspect | Evidence |
| --- | --- |
| The virtual disk | It stalls too: `fio` alone, at 500 MB/s, had a sync of 112 ms in one of four runs. An independent reader stalled too during about half of the commits above 25 ms |
| Page faults of the growing cache | A huge page took up to 86 ms to populate. But in 10 runs of `commit_benchmark`, with a p99 of up to 180 ms, the event loops took no measurable share of unpopulated blocks. `evict-before-fault.patch` gained nothing |
| The sync that ends a checkpoint | Under 1% of the time |

Allocating 64 MiB ahead in the server gave 71,877 puts a second against 70,723, and nothing for large writes. It would hold 4 GiB of the host's space for 64 nodes.

### The remedy gained nothing

64 nodes at 40,000 puts a second on 6b46dfb0, without the compiler profile, on a machine with Linux 7.3 that ran one emulated guest besides. Each pair of rows alternated.

| Build | p99 of each run, ms | Longest stall, ms |
| --- | --- | --- |
| Unchanged. Its first run met a compilation, and is left out | 14; 11 | 61; 48 |
| Without the writes during a sync and the limit on allocations (5b1013f1, 8de752c3) | 12; 10; 51 | 50; 46; 104 |
| Unchanged | 15; 40; 25 | 34; 75; 72 |
| A node allocates in the background when it reserves the blocks (`experiments/allocation_ahead`) | 24; 20; 29 | 75; 60; 77 |
| No allocation at all, which is unsafe | 236; 8; 9 | 114; 49; 40 |
| Unchanged, on tmpfs | It made only 31,000 a second | 141; 115; 119 |

Allocation may explain a p99 of 20 ms instead of 9, but stalls of 40 ms and more remain without it. No counter checked that the background requests came early enough.
The disk's own stalls are the remaining suspect.

## Overlapping commits

The prototype writes the next group during the flush of the last. It omits the new rules that recovery would need: four parity slots, a durable position in each descriptor, and the erasure of a stale successor at a restart.

| | Serial | Overlapping |
| --- | --- | --- |
| 64 nodes of 8 mounts: a durable write in the server, ms | 2.36; 2.72 | 2.16; 2.38 |
| Its commits a second; µs for one | 884; 1,007 | 1,394; 1,092 |
| Deliveries/s | 26,997; 24,845 | 27,230; 27,357 |
| `commit_benchmark` at 20,000 a second: median, ms | 2.70; 1.86; 1.47 | 1.98; 3.29; 1.95 |

At best it saves 0.3 ms, with a third more parity. **It was not adopted, and a write still queues behind a real flush.** Without any parity, which is no option, the first row was 2.02 ms.
A commit is 0.5 ms of writes and 0.4 ms of `fdatasync`. Computing checksums and parity takes under 0.1 ms.

## The bytes of a put

| Of 14.5 kB | kB | Why it stays |
| --- | --- | --- |
| The body and the record in the log | 4.8 | The log has them once for both copies of the record and the body's home |
| Home writes of pages in the log | 1.3 | Changed sectors only |
| Parity | 1.6 | By calculation, 16 lanes would save 1.2 kB and lose most of that time in further requests |
| The body and the inode in place | 4.6 | |
| Buckets and the rest in place | 2.2 | Once for each checkpoint. A log of 1 GiB wrote 5.0 to 5.8 kB in place instead of 6.8, and is read for twice as long at a restart |

**No copy was removed.** The body could skip the log if each commit wrote it in place. That adds a request of 11 µs for each node and commit, and by calculation gives 113,000 a second, still under the target.
Replay would have to tell a torn body from a damaged or rewritten one.

## CPU time

In the main job the event loops have 81% of the server's samples, commits 9% and write-back 8%. Of all samples, `send` is 19%, `epoll_wait` 14%, `recvmsg` 9% and the cache's writes 11%, with at most 7% more for copies.
Half is in system calls, so the budget of 70 µs needs fewer requests. Nothing was changed.

## `group_sync`

On a loop device, a delivery of 16 nodes takes 6.4 writes of the device, and this virtual disk completes 88,000 small writes a second. That alone allows about 14,000 deliveries. A commit writes two ring copies and the data of each node, and
all dirty pages, so only a log on the device would remove requests, and the format has no area for one. The queue of 128 writes is now refilled as they complete instead of draining first, which matters on an array with a long latency and was not measured.
