# Where the time goes on a raw device

## Problem

The published rates were of an image file in the clock mode `continuous`. A deployment has a raw device, a standby and `stoppable`, and nobody had profiled that.

## The set-up

`STORAGE=device bench/targets time-profile`, bound, on an otherwise idle virtual machine with 32 AMD EPYC vCPUs and Linux 6.18. 64 nodes of 8 mounts make 500 deliveries on each mount,
256,512 in all, into 2 million entries, with a flush of 1 ms. [The manual](../docs/benchmark.md#storage) describes the storage. No real array was measured.

The test machines have one virtual disk, and no device driver but loop. A loop device has costs that an array lacks:

| Cost | Decision |
| --- | --- |
| A write to a hole allocates in the host's filesystem | The file is written in full, and gets no discards |
| One kernel worker starts all requests. A flush is an `fsync` of the file on that worker, so even reads wait for it | The device reports no write cache, as an array with a nonvolatile cache does. `--flush-latency` supplies the time of a durable write |
| Each request wakes that worker | Accepted: 7 µs for a read |

`bench/targets device-limits`, 2 s for each figure, on the machine of the comparison below:

| fio | The loop device | Its file |
| --- | --- | --- |
| Random 4 KiB writes at depth 128, a second | 25,417 | 45,592 |
| Sequential 1 MiB writes at depth 8, MB/s | 1,978 | 2,230 |
| One durable write of 256 KiB, µs | 198; with a write cache 640, on the first table's machine | 229 |
| One read of 4 KiB, µs | 66 | 59 |

The first row is unreliable. On the first table's machine, just after the file had been filled with zeros, four such runs made 5,659 to 32,273, with no relation to the loop driver.
The block server itself sustained 41,000 to 47,000 writes a second through the loop device, so 45,000 counts as the limit. The file is now filled with random bytes, in case the virtual disk stores zeros as holes.

**A wrong guess** was that the loop driver's flushes explain the slow device. With 200,000 entries and `continuous`, 502501e2 made 9,003 deliveries a second with them and 9,654 without.
An image on that device made 22,775 and 23,254 with `stoppable`.

## The limit

| Resource | How it is counted | Deliveries/s | The job, s |
| --- | --- | --- | --- |
| Random writes, without a log | 4.8 for a delivery, at 45,000 a second | 9,400 | 27 |
| The disk, with a log | An estimated 0.4 scattered writes at that rate, and 29 kB at 2 GB/s | 43,000 | 6.0 |
| CPU time without a filesystem | [The skeleton](where-the-time-goes.md#the-limit), which has no pings | 60,000 | 4.3 |
| The nodes' CPU time as built | 24 CPUs at 930 µs for a node and its generator. Separate machines lack this limit | 25,800 | 9.9 |

## Before

502501e2, `stoppable`, one run each on one machine, with at most 1% steal time. Every delivery was verified.

| | Raw device and standby | Image on ext4 on that device | Image file |
| --- | --- | --- | --- |
| Deliveries/s | **7,391** | 21,147 | 19,641 |
| The job, s, against 6.0 | **34.71** | 12.13 | 13.06 |
| Half; 90%; all of the nodes had finished, s | 33.86; 34.11; 34.71 | 11.72; 11.94; 12.13 | 12.55; 12.96; 13.06 |
| p50 and p99, ms | 66.6; 103.4 | 21.5; 44.5 | 22.8; 50.2 |
| **Mean latency, ms** | **67.27** | **22.11** | **23.75** |
| Computing: generator; node | 0.27; 1.02 | 0.22; 0.71 | 0.23; 0.76 |
| The generator waits for a CPU, and a request for its node | 1.71 | 2.62 | 2.86 |
| Cluster locks | 2.75 | 2.63 | 2.56 |
| Three journal writes: in the block server; in sockets and run queues; before their start | **34.46**; 1.23; 3.10 | 3.96; 2.00; 0.30 | 4.99; 2.08; 0.72 |
| Pings | **22.57** | 9.50 | 9.28 |
| One commit to the disk, ms | 5.71 | 0.43 | 0.67 |
| The disk, for a delivery: writes; kB; reads | 4.79; 29.8; 1.43 | 0.60; 28.4; 0 | 0.65; 26.9; 0 |
| CPUs idle, % | 54 | 16 | 17 |

- **The device is saturated by small writes.** Each record, its mirror and each changed page is a request of its own, and a commit waits for all of them.
- **Pings are second.** On a shared device each waits for a read of the owner record, which took 0.42 ms behind those writes.
- **There is no long tail:** 2% of the time. The last nodes share a CPU with two others. They waited 1.9 ms for it and 24.0 ms for pings, against 1.0 and 20.8 for the first.

## Two designs

1. [An intent log on the device](log-area.md).
2. [Commits without a log](../experiments/paced_group_sync/changes.patch), a patch for 4613d7b8. A commit writes only the blocks of FUA writes. A second thread serves flushes: it writes every dirty block, sorted, 64 at a time, and starts at most once in an interval.
   A node starts no checkpoint while its last one waits, so the interval also makes checkpoints rarer. The tests of power losses and seeded delays pass against its flushes.

`STORAGE=device PREFILL=200000 bench/targets peak`, `stoppable`, in turn on one machine, with one program that has both:

| | Deliveries/s of each run | p99, ms | Disk writes and kB for a delivery |
| --- | --- | --- | --- |
| **The log** | 10,631, with 9% steal time; 16,626; 17,862 | 88; 48; 45 | 0.5; 21 to 24 |
| The log, with a node's checkpoints at 4 MiB instead of 512 KiB | 15,461; 16,947 | 51; 46 | 0.5; 34 |
| No log, flushes at once | 9,867 | 72 | 4.8; 28 |
| No log, flushes 0.5 s apart | 9,876; 10,465; 10,032 | 73; 69; 121 | 4.1; 26 |
| No log, flushes 1.5 s apart | 12,401 | 59 | 3.3; 24 |

502501e2 made 7,187 on the first table's machine.

**The log wins.** Every row without it is at the disk's 41,000 to 47,000 writes a second. A delivery takes one to two records, each with a mirror, and no interval removes those writes. Short commits also make smaller records, and so more of them.
The interval only merges the writes of pages, and it delays each replay and each large write by as much. That design would also have to give up the prompt commit of plain writes.

**Rarer checkpoints add nothing to the log.** Records are then released later, so the block server writes them in place, which is 45% more bytes.

## The owner record's reads

With the log, a delivery still took 29.5 ms, and 18.4 of them were pings, twice as much as on an image. A third of the CPU time was idle. The same device made 27,530 a second with `continuous`.

A delivery waits for about ten pings in a row. Each of the 8 loops sent its own reads of the owner record to a worker, one at a time. A read took 0.18 ms at the device, but a loop started only one in 0.54 ms,
because the worker and then the loop each waited for a CPU. A ping waits for the read in progress and for the next.

Now one thread reads for all loops, back to back, with the short time slice of a commit. A reply still needs a read that started after its request was executed.
`STORAGE=device PREFILL=200000 bench/targets peak`, alternately on one machine:

| | 52b60e0c | 4fa4a4e5, one reader |
| --- | --- | --- |
| Deliveries/s | 12,445; 13,357; 14,291 | **14,612; 14,169; 16,268** |
| p99, ms | 61; 60; 53 | 55; 55; 47 |
| Reads for a delivery | 1.00 | 0.22 |
| The block server's CPU time, µs | 305 | 239 |

That is 6 to 17% for each pair. In one run each, that machine made 19,235 with an image on the same device, and 27,378 on the device with `continuous`.

Not built: a read on the loop itself, which would stop its connections for as long as an array takes; and a commit of the log as the proof, which starts only three times in a flush latency and is absent when nobody writes.

## After

The first table's job on the raw device, one run each, on three machines. The last was slower: the generator, whose code is the same, needed 0.27 ms instead of 0.22.

| | 502501e2 | The log: 4613d7b8, with [AIO](bugs/643-queue-depth-one-on-multipath.md) | 4fa4a4e5 |
| --- | --- | --- | --- |
| Deliveries/s | 7,391 | 15,059 | 13,392 |
| The job, s, against 6.0 | 34.71 | **17.03** | **19.15** |
| Half; 90%; all of the nodes had finished, s | 33.86; 34.11; 34.71 | 15.05; 15.39; 17.03 | 18.62; 18.99; 19.15 |
| p50 and p99, ms | 66.6; 103.4 | 28.7; 52.7 | 35.3; 60.4 |
| **Mean latency, ms** | **67.27** | **29.51** | **35.98** |
| Computing: generator; node | 0.27; 1.02 | 0.22; 0.73 | 0.27; 0.92 |
| The generator waits for a CPU, and a request for its node | 1.71 | 2.16 | 2.46 |
| Cluster locks | 2.75 | 2.08 | 2.15 |
| Three journal writes: in the block server; in sockets and run queues; before their start | 34.46; 1.23; 3.10 | 3.95; 1.75; 0.05 | 3.81; 1.60; 2.46 |
| Pings | 22.57 | **18.44** | **22.15** |
| One commit to the disk, ms | 5.71 | 0.36 | 0.42 |
| The disk, for a delivery: writes; kB; reads | 4.79; 29.8; 1.43 | 0.69; 29.6; 0.99 | 1.13; 37.7; 0.24 |
| CPUs idle, % | 54 | 34 | 30 |

The last nodes again share a CPU with two others, and waited 23.6 ms for pings against 19.1. The middle column's tail of 1.6 s appeared once, and its cause was not found.

ba766dfb then alternated with 502501e2 on one machine, both with their compiler profiles, into 200,000 entries:

| Deliveries/s | Run 1 | 2 | 3 | Disk writes for a delivery | Idle CPU µs |
| --- | --- | --- | --- | --- | --- |
| 502501e2 | 7,610 | 8,237 | 8,939 | 4.9 to 5.4 | 1,840 to 2,160 |
| ba766dfb | 18,496 | 18,592 | 18,031 | 0.6 | 390 to 410 |

## What stands in the way

**The raw device makes three quarters of an image's rate with `stoppable`, and the job takes three times its limit.** The disk is no longer the reason: a durable write takes 1.3 ms in the block server, of which 1 ms is the flush.

- **Pings are 60% of a delivery.** They are serial, and on a shared device each includes a read. A stopped machine's clock proves nothing, so that read cannot become a lease.
  Without pings, the same device makes 27,400 a second. An array whose reads take longer than this disk's 0.2 ms will lose more.
- **The last column's records start later,** by 2.4 ms in all, and there are 1.7 for a delivery instead of 2.1. Between the two commits, nodes began to batch confirmations with records when the array seems saturated.
  A ping with a read takes almost as long as a record, which may be mistaken for that. That was so, and [cda5b31c](shared-pings.md#when-to-batch) ends it.
- **The last column writes 8 kB more** for a delivery. That was not examined.
