# Where the time goes

## Problem

The main job ran at 25,000 deliveries a second with 27% of the CPU time idle. CPU profiles cannot explain idle time, and three guesses stood side by side: the disk,
lock handoffs, and cache misses in a large directory. `bench/targets time-profile` now splits a delivery's latency into measured terms; [the manual](../docs/benchmark.md#where-the-time-goes) defines them.

## The limit

One virtual machine with 32 AMD EPYC vCPUs and Linux 6.18, 64 nodes of 8 mounts with one thread each, a 1 ms flush. The job is 500 deliveries on each mount, 256,000 in all, into 2 million entries.

| Resource | How it is counted | Deliveries/s | The job, s |
| --- | --- | --- | --- |
| Flushes | Each of 512 threads waits for three of 1 ms | 171,000 | 1.5 |
| The disk's bandwidth | 16.5 kB for a delivery, at the 1.4 to 2 GB/s of direct writes | 85,000 to 120,000 | 2.1 to 3.0 |
| **CPU time without a filesystem** | A skeleton with these processes, real FUSE and TCP, and no TLS, disk or work took 508 to 523 µs for 14 requests and 10 sends, and 192 µs for 8 and 6. A delivery here has 16 and 8 | about 60,000 | **4.3** |
| CPU time as built | 32 CPUs at 860 µs | 37,000 | 6.9 |

The skeleton's 60,000 was measured with only one of the two [set-up](benchmark-set-up.md) measures at a time, so it is an estimate, and with both and half the requests it made 136,000.

## The first table

Commit f902b12, bound, one run each. All deliveries were verified, and steal time was at most 1%.

| | 2 million entries | 50,000 entries | 50,000, host names | 50,000, servers on 4 CPUs |
| --- | --- | --- | --- | --- |
| Deliveries/s | 24,837 | 26,809 | 35,083 | 20,327 |
| The job, s, against 4.3 | **10.33** | 9.57 | 7.31 | 10.10 for 400 |
| Half; 90%; all of the nodes had finished, s | 10.05; 10.19; 10.33 | 9.24; 9.47; 9.57 | 7.07; 7.22; 7.31 | 9.77; 10.00; 10.10 |
| p50 and p99, ms: delivery | 18.9; 38.9 | 17.2; 36.4 | 13.3; 24.6 | 23.0; 55.3 |
| create | 6.5; 18.2 | 5.9; 16.9 | 4.4; 10.5 | 7.6; 26.4 |
| write | 4.4; 11.5 | 4.0; 11.5 | 3.3; 9.1 | 5.6; 18.9 |
| fsync | 0.26; 1.3 | 0.24; 1.3 | 0.24; 1.3 | 0.18; 0.9 |
| close | 0.18; 1.1 | 0.17; 1.0 | 0.18; 0.9 | 0.11; 0.7 |
| rename | 6.5; 20.5 | 5.8; 19.2 | 4.6; 12.0 | 7.5; 30.0 |
| **Mean latency, ms** | **19.57** | **17.84** | **13.76** | **24.18** |
| Computing: generator; node | 0.19; 0.47 | 0.17; 0.43 | 0.15; 0.30 | 0.17; 0.43 |
| The generator waits for a CPU | 0.77 | 0.71 | 0.67 | 0.47 |
| A request waits for its node (the remainder) | 2.51 | 2.46 | 2.82 | 1.26 |
| Cluster locks; of that, revocations | 3.10; 0.80 | 2.47; 0.69 | 0.23; 0.07 | 3.88; 1.29 |
| Three journal writes | 12.47 | 11.55 | 9.56 | 17.88 |
| of that, in the block server, with 3.0 of flushes | 9.91 | 9.11 | 7.51 | 15.00 |
| of that, in sockets and run queues | 2.43 | 2.35 | 2.57 | 2.75 |
| The kernel's locks, page reads, pings | 0.00 | 0.00 | 0.00 | 0.00 |
| Other waits | 0.05 | 0.04 | 0.02 | 0.08 |
| Held packets, which are within the waits above | 0.35 | 0.32 | 0.22 | 0.17 |
| Busy and runnable, %: a node | 18; 34 | 18; 33 | 17; 32 | 13; 13 |
| each of 8 block loops | 32; 19 | 32; 17 | 34; 10 | 18; 44 |
| the commit thread | 26; 8 | 28; 7 | 31; 4 | 27; 17 |
| the three lock servers, busy | 69, 51, 64 | 63, 46, 56 | 21, 14, 18 | 48, 35, 45 |
| CPUs idle, % | 27 | 29 | 33 | 50 |

- **Half of a delivery is spent inside the block server.** A durable write takes 3.3 ms there, although the flush is 1 ms, a commit to the disk takes 0.75 ms and no thread is a third busy. That is the idle time.
- **Locks are second,** and the busiest lock server would saturate at 36,000 a second.
- **There is no long tail:** 1.4% of the time. The first nodes to finish, 1 s early, are among the 16 that share a CPU with one other node and not two. They waited 1.4 ms for their node, and the last ones 2.7.
- **Wrong guesses.** The large directory's cache misses cost nothing that the table can show: the lock servers hold all its buckets, and it is only 7% slower than the small one. The kernel's locks cost nothing
  with one thread for each mount. With two, the rate is the same (27,796), and the second thread only waits. An even 72 nodes on the 24 CPUs made 26,980.

## The second table

The same job with 400 deliveries on each mount into 50,000 entries, two commits after f8701a5, beside the first table's run. Between them lie the end of a lock convoy in the block server's cache, even lock shards,
and the removal of the kernel's cache of directory attributes, which gave wrong answers. One run each. The second had 4% steal time, and its changed functions lacked their compiler profile.

| | f902b12 | Later |
| --- | --- | --- |
| Deliveries/s | 26,809 | 24,566 |
| Half; 90%; all of the nodes had finished, s | 9.24; 9.47; 9.57 | 8.03; 8.29; 8.36 |
| p50 and p99, ms | 17.2; 36.4 | 18.4; 40.4 |
| FUSE requests | 16.3 | 22.0 |
| **Mean latency, ms** | **17.84** | **19.16** |
| Computing: generator; node | 0.17; 0.43 | 0.21; 0.53 |
| The generator waits for a CPU, and a request for its node | 3.17 | 4.86 |
| Cluster locks; of that, revocations | 2.47; 0.69 | 2.67; 0.57 |
| Three journal writes: in the block server; in sockets and run queues; before their start | 9.11; 2.35; 0.09 | 7.19; 2.39; 1.27 |
| The three lock servers, busy % | 63, 46, 56 | 50, 47, 49 |
| CPUs idle, % | 29 | 24 |

The lock servers had 26, 15 and 23 of the 64 shards, by rendezvous hashing. They now have 22, 21 and 21, which lowers the busiest one's share of the work from 38% to 34%.

On the same commit, `HOST_NAMES=1 DURATION=15 bench/targets headline` offered 40,000 a second to 2 million entries. It delivered and verified 32,448 a second, so **the target is missed**, and the queue grew to 7 s.
A node needed 94 MiB and a lock server 191 MiB.

## What stands in the way

- **The nodes' CPU time.** A node and its generator take 740 µs. With three nodes on a CPU, 40,000 a second allow 533. [An even placement](benchmark-set-up.md#an-even-share-of-the-cpus) was slower.
  Six more FUSE requests came with 140 µs. In the first table, one host name for all nodes cost 150 µs.
- **Two lock round trips for names without a host part.** No protocol avoids them, and they cost by the packet. Counters by the state of each lock showed where the 0.2 to 0.4 further round trips come from: three quarters of the
  revocations are of buckets of `tmp/`, which split only while 6% of their changes wait, and 0.1 are index pages after a stale hint. By arithmetic, halving either saves at most 2% of the CPU time, so neither was changed.
- **The block server,** where a durable write still took 2.4 ms, with disk commits of 1 ms.

## The third table

Commit bdefca2, with a new compiler profile, [yields](wakeups.md#decisions) and [pacing](commit-pacing.md): 500 deliveries on each mount into 50,000 entries. One run, with 2% steal time.
On another machine, [three runs of 6 s](../docs/performance.md#deliveries) made 26,137 to 34,006 a second, so this run is near the slowest.

| | f902b12 | bdefca2 |
| --- | --- | --- |
| Deliveries/s | 26,809 | 27,115 |
| Half; 90%; all of the nodes had finished, s | 9.24; 9.47; 9.57 | 9.19; 9.41; 9.46 |
| p50 and p99, ms | 17.2; 36.4 | 16.6; 39.4 |
| FUSE requests | 16.3 | 22.2 |
| **Mean latency, ms** | **17.84** | **17.53** |
| Computing: generator; node | 0.17; 0.43 | 0.21; 0.50 |
| The generator waits for a CPU, and a request for its node | 3.17 | 3.59 |
| Cluster locks; of that, revocations | 2.47; 0.69 | 3.73; 0.66 |
| Three journal writes: in the block server; in sockets and run queues; before their start | 9.11; 2.35; 0.09 | 5.50; 3.01; 0.95 |
| The three lock servers, busy % | 63, 46, 56 | 57, 55, 57 |
| CPUs idle, % | 29 | 19 |

A durable write now takes 1.8 ms in the block server instead of 3.0. The waits for locks, for CPUs and for a record's start took up that gain. A node is busy for 21% of the time and runnable for 52%.

## The fourth table

Commit 2535068e, after the changes for [large directories](large-directories.md): the first table's job, 256,512 deliveries into 2 million entries. One run, with 2% steal time.
On another machine, [three runs of 6 s](../docs/performance.md#deliveries) made 23,013 to 30,537 a second.

| | f902b12 | 2535068e |
| --- | --- | --- |
| Deliveries/s | 24,837 | 26,199 |
| The job, s, against the limit of 4.3 | 10.33 | **9.79** |
| Half; 90%; all of the nodes had finished, s | 10.05; 10.19; 10.33 | 9.47; 9.68; 9.79 |
| p50 and p99, ms | 18.9; 38.9 | 17.2; 41.0 |
| FUSE requests | 16 | 22.3 |
| **Mean latency, ms** | **19.57** | **18.02** |
| Computing: generator; node | 0.19; 0.47 | 0.21; 0.51 |
| The generator waits for a CPU, and a request for its node | 3.28 | 3.56 |
| Cluster locks; of that, revocations | 3.10; 0.80 | 4.01; 0.72 |
| Three journal writes: in the block server; in sockets and run queues; before their start | 9.91; 2.43; 0.13 | 5.64; 2.92; 0.94 |
| Other waits | 0.05 | 0.23 |
| A node is busy; runnable, % | 18; 34 | 21; 51 |
| The three lock servers, busy % | 69, 51, 64 | 59, 56, 58 |
| CPUs idle, % | 27 | 20 |

The tail is 1% of the time. The last nodes share a CPU with two others, and a request waits 3.8 ms for them, against 2.0 for the first.

**The job takes 2.3 times its limit, and CPU time stands in the way.** A node waits for a CPU two and a half times as long as it runs. [58% of its time is in the kernel](permission-check-cost.md#the-profile),
and its own code has no function above 1%. Only two changes of the load reached 40,000 a second: a host name for each node, which removes the lock round trips, and the one call, which removes the requests.

## Five minutes

`RATE=20000 bench/targets headline` on 2535068e, one run without steal time. The directory grew from 2 to 8.2 million entries, and all 6.2 million deliveries were verified.
p50 was 8.2 ms, p99 70 ms, p99.9 137 ms, and the longest stall 122 ms. An earlier commit [had not held 24,000](large-directories.md#measurements-before-the-changes), so no higher rate was offered.

| Minute | 1 | 2 | 3 | 4 | 5 |
| --- | --- | --- | --- | --- | --- |
| Deliveries/s | 20,002 | 19,999 | 20,001 | 20,001 | 19,995 |
| p99, ms | 41 | 69 | 73 | 82 | 80 |
| Mean time of a disk write, ms | 0.31 | 0.41 | 0.48 | 0.62 | 0.68 |

p99 follows the disk, whose writes become more scattered as the directory grows. So a long run has a second limit, below that of the CPUs.
