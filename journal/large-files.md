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
| `O_DIRECT` | Not built: synchronous direct writes into holes reached 250 MiB/s with fio |

## What remains

Overwrites still go through the journal. Writes of 4 KiB are bound by the FUSE round trip. One node
would need encryption on a second thread, or in the kernel, to reach the disk's rate.
