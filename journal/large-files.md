# Large files

## Problem

`dd` wrote 2 GiB in 8.5 s and read it in 4.6 s, on a disk of 1.4 GiB/s. Each MiB was one synchronous
round trip, on the connection that also carries the journal. The block server wrote it twice, once
in the commits that renames wait for.

**All times here are from a shared 32-vCPU machine with a load average of 20 to 110, and a disk that
other work also used.** Runs of one binary differed by up to a factor of 3. Flush latency was 1 ms.

## Roofline

| Limit | MiB/s | How it was measured |
| --- | --- | --- |
| The disk, direct I/O | 920 to 1,240 written, 1,190 to 1,350 read | fio |
| The same through the intent log | Half of that, once the log has wrapped | Each byte is written twice |
| A node's one thread | 600 to 650 at a load of 36 | 1.5 to 1.7 ms of CPU for each MiB: AES-GCM 30 to 35%, the FUSE copy 18 to 22%, TCP 10 to 21%, other copies 13 to 17% |

## Result

`bench/large-files 2048`, in MiB/s, at a load of 20 to 37:

| | Write 1 MiB | Cold read | Read 1 MiB | Read 64 KiB | Overwrite | Write 64 KiB | Write 4 KiB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| All four techniques off | 227 | 372 | 562 | 166 | 225 | 244 | 37 |
| Default, two runs | 619, 718 | 669, 754 | 791, 957 | 470, 485 | 229, 271 | 360, 287 | 45, 49 |
| Local ext4 | 511 to 712 | 429 to 829 | 17,000 and more | 12,000 and more | 1,900 to 2,070 | 1,170 to 1,290 | 460 to 500 |

Each technique alone: medians of three runs of 512 MiB at a load of about 100, with write requests
of 256 KiB. `cluster up --disable NAME` repeats a row.

| Turned off | Write 1 MiB | Write 64 KiB | Read 1 MiB | Read 64 KiB | MB logged of 672 |
| --- | --- | --- | --- | --- | --- |
| Nothing | 284 | 286 | 706 | 522 | 11 |
| `write_behind` | 119 | 207 | 772 | 521 | 280 |
| `read_ahead` | 329 | 277 | 418 | 240 | 11 |
| `bulk_connection` | 309 | 266 | 564 | 490 | 11 |
| `streamed_writes` | 400 | 293 | 705 | 540 | 676 |

The last row is faster because 512 MiB fit in the log, so the second write was not timed.

**Mail sizes did not gain, and their target is missed.** Eight mounts deliver 2,800 to 3,000 a second
(140 to 160 MB/s), and 2,570 (151 MB/s) with all four off. That rate is set by each mount's serial
renames, not by bytes. At 2,000 a second the p99 of messages up to 64 KiB was 23 and 614 ms, against
11 and 60 ms for 4 KiB messages alone, and 98 against 25 ms with all four off. The noise is larger
than any effect.

## Write-behind

A record may map blocks only when they are durable. The first two options were rejected by reasoning.

| Option | Verdict |
| --- | --- |
| Commit at once, and let the record wait for the data | Records are ordered, so every rename on the node would wait for the large file |
| Commit unwritten extents and the size, and convert later | A crash would leave zeros inside the file |
| Keep one transaction open, with the inode's lock (chosen) | No other operation needs to know of it: stat, fsync, rename and a revocation all wait for the lock. The pipeline drains between batches |

The price is the journal's total order. After a crash, a later change to another file can survive
an earlier batched write, as on ext4. The promises allow that, but the simulator's model did not,
and reported it in 1 of 2,500 seeds. It now exempts those writes, and only against other files.

Each group of whole writes logs its own redo when it is acknowledged. One redo for each transfer
would split a write, and one for the batch could exceed a fragmented reservation.

## Read-ahead

Holding the lock while reads are in flight would delay writers on other nodes. The inode already
counts data changes, so prefetched blocks are instead checked against that count when they are used.

## The block server

With write-behind alone, the p99 of 4 KiB messages beside 210 MB/s of large ones was 365 and 967 ms,
against 178 and 27 ms before. In one profile, 54% of the server's event loops' time was the first
touch of new page-cache pages, which is slow in this virtual machine and happens under the image's
inode lock.

| Tried | Result |
| --- | --- |
| Skip the log only for extents of which it holds no record | About half of the eligible bytes were still logged, because space is reused quickly. Removed |
| Always skip it, and append a revocation record (chosen) | 75% of all bytes bypass the log in a mixed run. That p99 was 50 ms against 72 ms before |
| Drop the pages after the sync (chosen) | Page allocation left the profile. No gain in throughput beyond the noise; a read of a new large file now goes to the disk |
| 4, 8 and 16 threads with 256 KiB requests, four writers | 388, 476 and 484 MiB/s, where fio had 1,150 |
| 4 threads with 1 MiB requests (chosen) | 628 to 828 MiB/s, against 351 to 704 with 256 KiB. fio with the same synchronous pattern reaches 1,090 and 660. A log commit can find 4 MiB ahead of it |
| `O_DIRECT` | Not built: durable direct writes of 256 KiB into holes reached 200 to 410 MiB/s with fio, at depths 1 to 4. And if another process reads the image meanwhile, the kernel may fail to invalidate a large page, and reports that as a failed sync |

## Mail sizes on 64 nodes

Bytes for each delivery of `targets mail-sizes`, whose bodies had a mean of 54 KB:

| Data | KB | Sent | Written to the disk |
| --- | --- | --- | --- |
| Runs above 128 KiB | 40 | Once | Once |
| Other direct writes | 4 | Once | Twice: intent log, checkpoint |
| Bodies up to 64 KiB | 10 | Twice: journal, home | Four times: each through the log and a checkpoint |
| Metadata, unchanged sectors omitted | 8 | | Twice |

The disk gets 108 KB, twice the bodies, so at 473 MB/s of bodies it writes 950 MB/s, and a trace
showed it busy for 77% of the time. **80% of the disk is out of reach while small bodies are
journaled:** 50% is the limit. The image's inode lock is as full: the loops spin on it for 30 to 40%
of their time. At 5,000 a second, the p99 of messages up to 64 KiB was 15 ms.

| Tried, with a log of 512 MiB | MB/s | p99, ms | Up to 64 KiB |
| --- | --- | --- | --- |
| 4 threads for streamed writes (kept), two runs | 525, 420 | 211, 266 | 46, 40 |
| 16 threads and at most 1 MiB in the disk's queue (`experiments/write_back_limiter`) | 459, 455, 452 | 91, 114, 79 | 74, 67, 68 |
| The same with 512 KiB, in two requests or in one | 426, 480 | 94, 158 | 78, 66 |
| No streamed writes, with the default log | 388 | 89 | 85 |

Journaling only up to 16 KiB would save about a tenth of the bytes, by the size distribution, but
make every longer `write` wait for a flush. It was not built.

Two copies of each large write were removed: into the stream's send buffer, and into the job of a
streamed write. With GnuTLS, one writer then went from 579 to 734 MiB/s; a later run gave 547.

## Overwrites

Through the journal, an overwritten byte is encrypted twice and reaches the disk four times.

| Option | Verdict |
| --- | --- |
| Write in place, directly | A crash could tear a write, which is promised to be atomic |
| New blocks for every large overwrite | Each scattered write would wait for a flush, and fragment the file |
| New blocks once 512 KiB have been written consecutively (chosen) | The writes join a batch. 237 to 640 MiB/s in calls of 1 MiB, and 312 to 395 in calls of 64 KiB |

A batch cannot restart, so it claims room for 32 runs in the free queue beforehand, and ends before
it would free more. If there is no space for new blocks, overwrites stay in place for the next 10 s,
so they never fail with ENOSPC.

## What remains

A write of 4 KiB is one FUSE request, and 45% of its CPU time was the two wakeups. Polling on spare
CPUs (`delivery-cost.md`) took it from 42 to 93 MiB/s. Only the kernel's write-back cache would
remove the request, and other nodes would then not see a write that has returned. One node
would need encryption on a second thread, or in the kernel, to reach the disk's rate.
