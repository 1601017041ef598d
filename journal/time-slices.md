# Time slices: a large directory at the cost of a small one

## Problem

20,000 deliveries a second was the most that had been held for 5 minutes. [The suspect](large-directories.md#what-stands-in-the-way) was a scattered write for each delivery into a large hashed directory.
The sparse image's extents, checkpoint bursts and the eviction of caches were the others.

`experiments/time_slices/sample large:2000000:200 small:100000:20` tells them apart: it offers 40,000 puts a second to a growing directory, and then to a small one on the same volume and servers.
The set-up is 64 bound nodes with one host name, an image file, and an otherwise idle machine. Each half of the table is one run, in intervals of 20 s, on another virtual machine, and its verification was cut short.
The first is of 38d32450, and the second of a later commit with time slices.

| Entries at the end, millions | Before: writes in place; kB | Commit, ms | p99 of the median; worst second, ms | With slices: writes; kB | Commit, ms | p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 2.8 | 0.20; 11.1 | 0.81 | 10; 62 | 0.16; 8.1 | 1.08* | 22; 103* |
| 3.6 | 0.27; 11.7 | 0.89 | 9; 40 | 0.15; 6.2 | 2.16* | 113; 340* |
| 4.4 | 0.39; 11.7 | 1.15 | 14; 729 | 0.17; 6.7 | 1.84* | 36; 121* |
| 5.2 | 0.42; 11.6 | 0.89 | 10; 61 | 0.18; 6.5 | 1.72* | 79; 414* |
| 6.0 | 0.46; 11.5 | 1.20 | 14; 283 | 0.20; 6.8 | 0.86 | 22; 63 |
| 6.8 | 0.57; 11.6 | 0.99 | 14; 410 | 0.20; 6.8 | 0.98 | 34; 410 |
| 7.6 | 0.68; 10.0 | 1.28 | 23; 1,245 | 0.22; 7.0 | 0.68 | 19; 64 |
| 8.4 | 0.83; 10.2 | 1.38 | 34; 1,040 | 0.19; 6.8 | 0.83 | 27; 688 |
| 9.2 | 0.81; 9.0 | 1.43 | 43; 2,327 | 0.19; 6.5 | 0.65 | 13; 41 |
| 10.0 | 0.79; 8.9 | 1.71 | 1,720; 3,080 | 0.18; 6.5 | 0.70 | 10; 180 |
| 10.8 | | | | 0.19; 6.5 | 0.64 | 9; 219 |
| Then the small directory | 0.09; 7.3 | 0.73 | 6; 188 | | | |

\* The host took 3 to 6 of the 32 CPUs. It took at most 0.6 elsewhere.

Before, the disk reached 40,000 writes a second and the load fell behind. The small directory then ran on the same volume with a p99 of 6 ms, so the directory's size is the cause.
With slices the disk made at most 17,300 writes a second, and the load kept its rate for all 220 s. The directory got 4 slices at 35 MB, 16 at 178 MB and 32 at 538 MB.

## Designs

Only the last was built. The others were rejected by calculation.

| Design | Why not |
| --- | --- |
| The block server keeps cold buckets in its log, and sweeps them rarely | Writes merge only when most buckets are dirty, which takes 10 s at 14 million entries. It would log 400 MB again in each checkpoint, and cache the whole directory |
| Hash = host, time, rest | All nodes with one host name meet in one bucket each second. `tmp/` and consumed directories leave empty buckets behind without bound |
| Hash = host, stripe, time, rest | No stripe count fits. One host name needs 4,096 or more against contention, in `tmp/` above all. With 64 host names, that many make 262,144 hot buckets |
| The time plus an exponentially distributed offset | The hot set then follows the rate, and has no cold edge. But where names do not accumulate, contention must split and merge thousands of buckets a second, for ever |
| Splits by time below splits by hash, as in a k-d tree | It fits every load. But listings, merges, cookies and repair all rely on one order |
| **A rotation through slices, whose number follows the directory's size** | |

The third row shows that no fixed hash can work: at 5,000 buckets for a host, `tmp/` must use all of them at once and `new/` few. So the choice is state of the directory.

## Decision

[The format](../docs/format.md#time-slices) has the layout, and `src/fs/directory/slice_review.h` the protocol.

- **A slice has about 8 to 32 MiB of entries,** or 3,000 to 12,000 buckets. That is as many as contention needs, so a new slice count starts on buckets that exist. A small directory never changes.
- **The rotation reuses buckets.** Consumers of the oldest names empty a slice, and its next turn fills it again. A turn of 2 s adds 5.6 MB at the peak, less than a slice holds.
- **A change applies only to times that no name has.** No entry moves and no cookie changes, so existing directories gain, those with the plain hash too. No clock is read: the new period starts some seconds after the latest name.
- **Equal, decreasing or random times** select one slice or all, and so behave as a hashed directory does. Contention may split each slice into 4,096 buckets, at most twice what its entries need.
- **A drained directory loses its slices** when contention next splits it. Empty periods are removed then. With 15 periods in use, the last has no slices.

One split in 2,048 estimates the size from 64 random paths. Only an estimate that is 4 times, or a quarter of, the size for the current count causes the two scans.

The generator used to put the start of its run in all names. It now uses each delivery's second, as Postfix, Dovecot and Python do. Its old names would gain nothing.

## Costs

- A name that is dated in the future postpones each change until that time, or until a later review finds it gone.
- Names without `SECONDS.UNIQUE.HOST`, and an import of old names in random order, gain nothing.
- The names of one host and time keep 37 keyed bits at least, instead of 46. A split fails only with 15 equal hashes.
- Each change takes the directory's inode exclusively twice, and one node reads all buckets twice.
- A repair of a volume with slices reads the buckets of large directories once more, in case an inode is of an earlier version.

## Tests

`TimeSlicesTest` runs with slices of 16 KiB. Without slices, the 400 names of one second change 316 buckets instead of at most 100. Without the second scan, or without the withdrawal of a proposal, the test of that step fails.
`experiments/time_slices/early-splits.patch` has those three switches. On 8 real nodes, a directory of 720,000 entries got 4 slices, passed the benchmark's verification and `fsck`, and 502501e2 refused the volume.

## Five minutes

`bench/targets headline` on 64 bound nodes, from 2 million entries, one run each. Every delivery was verified. 502501e2 did not alternate with them, because a run takes 10 minutes.

| Run | Offered; delivered | p99 of each minute, ms | Disk write, ms | Steal, % |
| --- | --- | --- | --- | --- |
| Raw device and standby, `stoppable`, `HOST_NAMES=1`, c4433b06 | 16,000; 15,993 | 58; 49; 31; 60; 1,081 | 0.33 to 0.41 | Up to 0.5 |
| Image, POSIX, one host name, c4433b06 | 28,700; 28,676 | 1,049; 1,524; 2,654; 3,408; 1,163 | 0.33 to 0.39 | Up to 0.1 |
| Image, the one call, one host name, 8812dc34 | 40,000; 39,998 | 53; 96; 713; 1,196; 154 | 0.52 to 0.70 | Up to 0.2 |
| Image, POSIX, `HOST_NAMES=1`, 8812dc34 | 40,000; 18,883 | 25,952 to 167,772 | 0.67 to 1.20 | **16 to 34** |

- The one call reached 14.4 million entries with no backlog at the end, and a median of 2.2 ms. The time of a disk write no longer rises with the directory.
- 28,700 is close to the closed-loop rate of this machine's CPUs, which allow about 36,000. Its median was 41 ms, so the p99 probably comes from a few nodes that fell behind, such as those that share a CPU with two others. That was not checked.
- The last run says little about the product. **Whether POSIX calls with host names hold 40,000 is not known.**
- The device's last minute was not examined. Its build still [batched confirmations](shared-pings.md#when-to-batch) where that loses.

## What stands in the way

**No run shows a p99 of 25 ms.** In the first table, without steal time, the median second had 9 to 34 ms and the worst 41 to 688 ms. The higher medians coincide with waves of splits, at 0.04 for a delivery, and with a review.
The small directory had a second of 188 ms too, so some of the tail is [older](commit-stages.md#the-stall). Its causes were not separated. With free CPU time and no disk stalls, the simulator has a p99 of 8 to 9 ms.

0.19 writes remain against the small directory's 0.09. The likely reason is that a slice's buckets lie among those of the others, so fewer of their writes merge.

Not measured: consumers on a directory with slices, the cost of a review by itself, and 64 nodes that start on slices without buckets. That happens if they all take a new, common host name, and may cost one cold start for each slice.

## Wrong guesses

**Splitting a bucket in the background, 256 bytes before it is full,** should have taken the queues at the indexes out of the p99. `simulate-deliveries` with that patch, 64 nodes, 40,000 a second and 600,000 entries had a p99 of 8.0 to 8.6 ms
in seconds 2 to 11, against 8.0 to 8.7 without early splits. The runs may have ended before a wave of splits, and real nodes were not tried. It was not adopted.

**The limit of contention splits was first multiplied by the slice count.** With the tests' small slices, 13,000 names then got 14,115 buckets. The limit now follows the size of a slice.
