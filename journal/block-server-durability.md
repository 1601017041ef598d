# How the block server makes writes durable

This is the history of the intent log under buffered I/O. `block-server-engine.md` replaced the page cache
and the write-through mode, and `volume-ownership.md` the way in which the log identifies its image.

## Problem

At 40,000 deliveries a second, 64 connections offer the server this load. Each FUA write should
complete as close to `--flush-latency 1ms` as possible.

| Kind | Rate | Pattern | MB/s |
| --- | --- | --- | --- |
| FUA write | 80,000/s | 1 to 6 KiB, sequential in 64 rings of 32 MiB | 287 |
| Plain write | 80,000/s | 4 KiB, random in 250 MB | 328 |
| Plain write | 12,200/s | 16 KiB, sequential | 200 |
| Flush | 30/s | | |

**Status: the target is missed on the disk, and the figures below are noisy.** They come from
single runs on a 32-vCPU virtual machine (AMD EPYC, virtio disk, ext4 without a journal) that was
building and testing other code. "Reference" is the mean time of a 256 KiB `O_DIRECT|O_DSYNC` write
just before and after a run. It was 0.2 to 0.3 ms on the idle machine, and no run in the comparison
had that. They support the order of the designs, not absolute rates. To repeat a row:

```sh
build/block_load /var/tmp/load.img --mode log --scale 0.25 --seconds 3
build/block_load /var/tmp/load.img --mode group-sync --random 0 --sequential 0 --flush 0  # FUA only
```

The generator has Poisson arrivals over TLS on loopback. It drops an arrival when 64 requests of
its kind are in flight on a connection, so under overload the latency is only that queue.

## Roofline

On the idle machine (fio), the disk behaves as one serial resource: about 0.14 ms for a durable
write plus 1.5 GB/s. Four writers of 64 KiB reached 6,700 writes a second, and one reached 5,400,
so commits are not pipelined. A write that just misses a commit waits for two, so a commit must
take under 0.5 ms.

With a log, the disk's work in each second of the full load is:

| | Seconds |
| --- | --- |
| Log: 287 + 123 (3 of 8 sectors of the random writes) + 200 MB | 0.41 |
| Checkpoints: 287 + 200 MB, and 250 MB every 1.6 s | 0.43 |
| 2,000 commits | 0.28 |

The sum is 1.12, so even the idle disk cannot carry the full load at 1 ms with this design.

## Options

`DurabilityMode` keeps all three.

1. **Write-through:** each FUA write syncs its own range, on one of 32 workers.
2. **Group sync:** concurrent FUA writes and flushes share one `fdatasync` of the image.
3. **Intent log:** every write is also appended to a sidecar ring; FUA and flush wait for one
   `O_DIRECT|O_DSYNC` write of the group.

| Load | Mode | FUA writes/s | p50 ms | p99 ms | Reference ms |
| --- | --- | --- | --- | --- | --- |
| 10% (8,000 FUA/s) | log, 8 changed sectors | 8,040 | 1.40 | 30 | 0.60, 1.05 |
| | log | 8,010 | 2.30 | 48 | 0.70, 0.83 |
| | log | 7,940 | 4.86 | 24 | 0.87, 0.55 |
| | group sync | 7,890 | 7.78 | 15 | 0.52, 0.56 |
| 25% | log | 20,030 | 1.25 | 130 | 0.32, 0.54 |
| | log | 19,930 | 6.04 | 51 | 0.55, 1.38 |
| | group sync | 19,940 | 12.7 | 337 | 0.38, 0.66 |
| | write-through | 2,460 | 1,443 | 1,698 | 0.89, 0.69 |
| 50% | log | 36,120 | 24.7 | 298 | 0.62, 0.46 |
| 50%, rings of 4 MiB | log | 39,880 | 6.42 | 48 | 0.59, 0.39 |
| | log | 6,310 | 523 | 1,747 | 0.93, 0.75 |
| 100% | log | 15,310 | 194 | 1,176 | 0.60, 0.63 |
| | log | 11,280 | 313 | 1,197 | 2.05, 0.55 |
| | group sync | 15,090 | 257 | 344 | 0.45, 0.32 |
| | write-through | 177 | 2,961 | 4,770 | 0.34, 0.55 |
| 80,000 FUA/s only | log | 76,260 | 17.6 | 102 | 1.11, 1.05 |
| | log | 34,800 | 97 | 229 | 0.94, 0.66 |
| | log | 22,780 | 99 | 1,203 | 1.95, 4.00 |
| | group sync | 79,960 | 10.9 | 23 | 0.56, 0.66 |
| | write-through | 2,550 | 1,579 | 1,626 | 0.48, 0.46 |

On tmpfs (group sync, rings of 4 MiB, pages already allocated), the best run carried the full load
with p50 1.17 ms and p99 1.47 ms, of which 0.14 ms is the round trip of any request. The server
used 6.3 cores, 36 us for each request. The same command gave as little as 12,650 FUA writes a
second while the machine was saturated.

## Decision

The log is the default on a disk, because it is the only mode that approaches 1 ms at any load
measured. A group sync must write 64 separate ranges and allocate their blocks, and took about 5 ms
even at 10%. A node's renames are serial, so that latency, not bandwidth, sets its rate.

The log loses under overload. It writes most bytes twice and then throttles plain writes too: at
100% it completed 17,000 random writes a second where group sync completed 79,000. Group sync is
the default for a raw device, whose array has its own cache, and for tmpfs.

Write-through is below what this disk can do (37,000 direct `O_DSYNC` overwrites a second). It
writes buffered, into holes, and `SyncGuard` makes each sync wait for the concurrent ones. It also
used 10 cores, for a reason that was not found.

## Details of the log

- **Every write is logged.** A flush is then a commit, and replay cannot put an older logged write
  over a later flushed one. Logging only FUA writes would make each flush write the random pages,
  at about the disk's whole request rate.
- **Unchanged sectors are omitted** when a recently written 4 KiB block is rewritten. With 3 of 8
  sectors changed, that takes the logged load from 815 to 610 MB/s once all blocks are recent. The
  3 is an estimate for directory pages. In a run at 10%, with few blocks written twice, the log
  shrank from 340 to 314 MB.
- **Checkpoints are paced**, in slices of 128 KiB and more, with `msync` as the ranged
  `fdatasync`. `sync_file_range` alone promises nothing. The first pacer planned once and fell back
  to 4 MiB syncs when late. Planning again after each slice took p99 from 15.4 to 5.4 ms
  (40,000 FUA writes a second, log of 128 MiB).
- **The log is reserved but not zeroed,** because zeroing 2 GiB would delay every start. See
  [the first lap](#the-logs-first-lap).
- **The first sector bypasses the log**, because its checksum identifies the image.
- **Replay runs after a killed process too.** An unchanged kernel boot id would not prove that the
  page cache reached the disk, which may have lost power alone.
- **An older copy restored in place is not detected.** That needs a checkpoint number inside the
  image, where the volume owns every sector. An extended attribute survives `cp` onto the file. File
  times and sampled sectors also change by plain writes that the log has not committed, so they
  would refuse a valid log after a crash. `docs/block-protocol.md` gives the restore steps.
- **A fence needs no I/O.** Registrations contain the boot id, so the one value saved at start makes
  all earlier fences permanent.

`ImageStoreTest` and `CrashTest` run the real threads on files that lose and reorder unsynced
sectors. They failed as they should when the checkpoint's sync, the extent lock or the invalidation
on discard was removed.

## A durable write under 64 nodes

With `--flush-latency 1ms`, a node measured 2.5 ms for a journal write, of which the server saw 1.6.
The rows are single runs of 2 to 3 s of the `hot` layout on an otherwise idle machine whose host was
not. The times are means from the `journal.write` and `block.server.request` histograms.

| | At the node, ms | Above 2 ms | Commit, ms | Deliveries/s |
| --- | --- | --- | --- | --- |
| At first | 2.55 | 53% | | 9,763 |
| Real-time servers and bound nodes (`delivery-cost.md`) | 2.09 | 37% | 0.80 | 11,842 |
| The changes below, and GnuTLS, directly afterwards | 1.66 | 16% | 0.62 | 13,988 |
| The same on tmpfs | 1.31 | 5% | | 15,387 |
| With cheaper nodes, in the log's first lap | 1.38 | 6% | 0.53 | 19,456 |
| The same after it, with checkpoints (`--log-size 512M`) | 1.28 | 3% | 0.33 | 20,139 |

In the last row the server answers 1.09 ms after the arrival, and 9% of the commits that a write
needs end too late. The other 0.19 ms are the node's send and its wakeup. The changes were measured
only together:

- **The hold starts at the kernel's receive timestamp,** so the loop's wakeup is a part of it.
- **A write sleeps until its reply time, and only then looks at its commit.** A commit that is on
  time wakes nobody, where it used to wake up to eight loops before the next could start.
- **The checkpointer's map is updated on its own thread,** from a list. Its cache misses were 4% of
  the loops' time.
- **A loop remembers which partly written blocks are cached.** A journal record starts where the last
  one ended, which saves one of its two probes.

A trace of the disk's queue shows a commit as 0.14 ms for its write, 0.07 ms for the flush and 0.10 ms
for three wakeups (medians). Its p99 of 1.7 ms comes from the disk and from the kernel worker that
issues flushes, which has no real-time priority.

| Tried | Node's time, ms | Verdict |
| --- | --- | --- |
| 4 loops in place of 8 | 1.56 against 1.33 | 17% less CPU time, and 13% fewer deliveries |
| 6 loops | 1.49 against 1.38 | 8% less CPU time, and no more deliveries |
| 6 loops, and commits 0.5 in place of 0.33 ms apart | 1.36 against 1.33 | Within the noise |
| At most 1 MiB of checkpoint and streamed writes in the disk's queue (`experiments/write_back_limiter`) | 1.33 against 1.36 | No gain, also with mail sizes (`large-files.md`) |

Two commits in flight were not built. They would need a log format in which a torn group may have a
successor, and the disk completed only 13% more durable writes with two in flight.

**The server's CPU time did not halve.** With 64 nodes its loops take 240 µs for each delivery, as
they did at half the rate: at real-time priority they run at once, and so batch less. Sending is 23%
of that, mostly the interrupt that wakes the node; `pwrite` 23%, nearly half of it spinning on the
inode lock; `epoll_wait` 12%; `pread` 9%; `recvmsg` 7%; TLS 6%. By that profile the inode lock is held
for over half of the time at 20,000 deliveries a second, so it would be the limit before 40,000.

With four nodes and everything on one CPU, on tmpfs, the server took 205 µs before and 206 µs after
(one run each), although its loops woke 4.3 in place of 6.4 times for each delivery.

## The log's first lap

The first write to a reserved block makes ext4 write the extent and the inode before the flush. With
fio, 64 KiB then take 0.31 against 0.14 ms. At 8 nodes the lap lasts about half a minute. Padding a
group with zeros lets one commit pay that for many:

| Padding | 8 nodes, no added latency: commit, journal write, rate | 64 nodes, 1 ms: journal write, rate |
| --- | --- | --- |
| None | 0.42 ms, 0.94 ms, 5,808 and 5,883/s | 1.38 ms, 19,456/s |
| 512 KiB | 0.26 ms, 0.68 ms, 6,480/s | |
| 1 MiB | 0.27 ms, 0.77 ms, 6,515/s | 1.78 ms, 16,109/s |
| 2 MiB | 0.27 ms, 0.82 ms, 6,288/s | |

We expected a gain under every load. But a hold hides the mean and shows the slowest commits, and
large groups amortize too few. So only groups up to 64 KiB are padded, to 512 KiB, and only without
`--flush-latency`.

## The second limit: the inode lock

ext4 takes the inode lock exclusively for each buffered write. While pages were written for the
first time, 8 loops spent 40% of their CPU time waiting for it, and 80% of the time inside it went
to allocating pages and reserving blocks. The rest of the CPU time is mostly sockets and wakeups.

| Tried | Result |
| --- | --- |
| Copying into a mapping, which avoids the lock (`experiments/block_mapped_writes`) | Slower once pages are cached: p50 7.6 against 1.7 ms at 50% without sequential writes, and 1.31 against 1.17 ms on tmpfs. On first writes it was better with 4 loops and worse with 8. |
| 4 loops in place of 8, on tmpfs | 24 against 36 us for each request, but p99 25 against 1.5 ms. |
| Reading a write's partial blocks before the lock is taken | Kept, because a cold block would otherwise be read from the disk inside the lock. No effect beyond the noise on holes. |
| Adaptive mutexes | Kept: sleeping and waking on mutexes was 10% of the loops' CPU time. The gain was within the noise. |
| Polling for 50 us before sleeping | Within the noise; off. |

Not built: one thread that applies all writes, which would end the spinning. Letting large writes
bypass the log was estimated to save 0.13 s of the disk's second, and needs revocation records. It was
built later, as the streamed writes of `large-files.md`.
