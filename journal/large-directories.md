# Large directories, long runs and many nodes

## Problem

The published rates were of 6 s. A directory of 2 million entries was 22% slower than one of 50,000, and nobody had run the main job for minutes or on more than 64 nodes.

## Measurements before the changes

Commit aa9cd3d8 on an otherwise idle machine, bound, 64 nodes of 8 mounts, one run each. Counts are for one delivery, from 3 s of the load and 15 s in the last column.

| Entries | 50,000 | 2 million | About 9 million |
| --- | --- | --- | --- |
| Load | Closed loop, 10 s | Closed loop, 10 s | The end of 300 s at an offered 24,000/s, from 2 million |
| Deliveries/s | 29,737 | 23,550 | 20,600 |
| Idle CPUs, of 32 | 5 | 7 | 11 |
| CPU µs of the nodes | 495 | 577, with 4% of steal time | About 520 |
| **Writes in place by the block server** | **0.24** | **0.55** | **1.91** |
| **A commit of its log, ms** | **0.75** | **1.04** | **1.98** |
| Block requests | 2.5 | 2.4 | 2.1 |
| Lock requests | 3.4 | 3.4 | 3.2 |
| Page reads | 0.02 | 0.02 | Under 0.03 |
| Locked index lookups | 0.09 | 0.13 | 0.07 |
| Evicted locks | 0 | 0.89 | 0.95 |
| Peak memory, MiB: node; lock server | 60; 97 | 84; 181 | 100; 413 |

The long run did not hold its rate, and has no latencies: the script's timeout ended its verification of 7 million files. A prefill reaches about 50,000 entries a second at any size up to 11.6 million.

The first guesses were cold index hints, page reads and splits. None of them grows with the directory. A hint goes stale at the rate of splits, which is the same for each insertion at any size.
Locks are evicted in any run that creates more than 16,384 files on a node, so the short run in the small directory is a little too favorable.

## Cause

A checkpoint of the block server covers half of its log, which is about 22,000 deliveries. In a large directory nearly each of them has changed another bucket, and so costs a scattered write. The log's
commits wait behind those on the same disk. `fio` with a sync after 64 random writes gave about 30 µs for a request and 2.5 to 5 µs for each further block, on a busy machine.

Worse, a node sends only the [changed sectors](page-deltas.md): the header and the new entry. The lock servers supply the buckets, so the block server never reads one again that it has evicted. It then makes two
writes of 512 bytes for each change of that bucket, for good. A block that is written once stays cached for about 3 s at this load, and a bucket of 9 million entries changes every 7 s.

## Decisions

Writes in place for a delivery, from a trace of three checkpoints. The set-up is the last column at a quarter of its size: 2.2 million entries, `--cache-size 256M --log-size 128M`, 16 nodes.

| Change | `new/` | `tmp/` | All |
| --- | --- | --- | --- |
| None. After 20 checkpoints, 39% of the buckets were partial in the cache, and that share was rising | 1.20 | 0.18 | 1.47 |
| A directory page that has been unchanged for 2 s goes home whole. Its journal record keeps the delta | 0.82 | 0.22 | 1.12 |
| Also, a checkpoint rewrites up to 4 cached blocks between two dirty ones | 0.76 | 0.07 | 0.91 |

The first costs about 2 kB more on the network and in the log for a cold bucket. The second wrote 0.4 more blocks for a delivery here. It uses only blocks that this process has written, so it fills no hole.

| Not built | Reason |
| --- | --- |
| Always send whole pages | It would undo the gain of deltas for hot buckets, and bytes limit [separate machines](time-on-separate-machines.md) |
| The block server reads a partial block before it writes it | Also two requests, unless the cache holds the whole directory. 20 million entries take 1.5 GB |
| A longer log | A restart reads it while all nodes wait. At 9 million entries, twice the log would save 6% of the writes of `new/` |
| A name hash that starts with the time in a Maildir name | Deliveries would then append, at any size. It changes the format, and nodes that share a host name would all meet in each new range |

## Result

Commit 37c53197 with `experiments/large_directories/switches.patch`, which switches each mechanism in a running cluster. 64 nodes of 8 mounts, bound, closed loop, and one verified run for each size, in which
the directory grows. The rows are consecutive phases of 6 s and 12 s, without their first third. The host took up to 18% of the CPU time, so compare only rows of equal steal time.

| Entries | Mechanisms | Deliveries/s | p99, ms | Writes in place | Their bytes | Commit, ms | Steal, CPUs |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 2 to 3 million | Neither | 23,387 | 50 | 0.56 | 8,983 | 0.97 | 2.2 |
| | Both | 18,517 | 58 | 0.26 | 13,122 | 1.37 | 5.7 |
| | Both, and no [pacing](commit-pacing.md) | 26,543 | 39 | 0.27 | 13,333 | 1.06 | 1.7 |
| | Neither | 22,632 | 41 | 0.69 | 9,999 | 1.26 | 2.3 |
| | Both | 25,475 | 38 | 0.27 | 14,391 | 1.10 | 2.0 |
| | Both, and no pacing | 27,112 | 38 | 0.30 | 15,724 | 1.07 | 1.3 |
| 8 to 10 million | Both | 24,009 | 46 | 0.86 | 11,905 | 0.94 | 0.4 |
| | Both, and no pacing | 27,340 | 39 | 0.90 | 12,472 | 0.90 | 0.1 |
| | Whole pages only | 16,350 | 96 | 1.18 | 12,123 | 1.71 | 0.1 |
| | Neither | 21,462 | 47 | 1.72 | 9,243 | 1.19 | 0.1 |
| | Neither | 21,674 | 47 | 1.85 | 8,945 | 1.23 | 0.0 |
| | Both | 25,905 | 39 | 0.96 | 12,485 | 1.00 | 0.0 |

Together they gain 11 to 21% at 9 million entries. That is 81 to 87% of the first table's rate at 50,000, which is from another virtual machine. The disk writes 3 to 5 kB more for a delivery.

The phase with whole pages only is far below the others. That run had a stall of 884 ms, so a slow period of the host's disk is likely. It would matter at 20 million entries, where few gaps are cached, so a second run
imitated that size: 2 to 3 million entries, `--cache-size 128M --log-size 64M`, a cold age of 0.2 s, and three rounds of phases on a machine with other work. `tmp/` and the journals do not shrink with the cache, so the counts are higher.

| Mechanisms | Deliveries/s | Writes in place | Commit, ms |
| --- | --- | --- | --- |
| Neither | 14,579; 14,134; 13,545 | 2.6 to 2.9 | 2.2 to 3.0 |
| Whole pages only | 17,453; 17,941; 17,348 | 1.6 to 1.9 | 1.4 to 1.6 |
| Both | 17,454; 17,500; 17,007 | 1.7 to 1.8 | 1.6 to 1.7 |

Whole pages alone gain 20 to 28% there, and closing gaps nothing. A real directory of 20 million entries has not been measured: `bench/targets directory-sizes` takes about 10 minutes.

The peak memory was 105 MiB for a node and 419 MiB for a lock server. A `ValueCache` alone, under the insertions of a directory of 42 million entries, stayed at 637 MiB for its limit of 512. A lock server's
other state was 130 MiB with 64 nodes.

## More nodes

| Nodes × mounts | Commit | Deliveries/s | p99, ms | CPU µs: nodes; block server | Records | Steal |
| --- | --- | --- | --- | --- | --- | --- |
| 64 × 8 | aa9cd3d8 | 29,737 | 40 | 495; 104 | 1.6 | 1% |
| 128 × 4 | aa9cd3d8 | 26,136 | 51 | 616; 136 | 2.3 | 0% |
| 256 × 2 | aa9cd3d8 | 20,240 | 67 | 839; 176 | 2.8 | 1% |
| 128 × 8 | 37c53197 | 25,414 | 112 | 629; 118 | | 7% |
| 256 × 8 | 37c53197 | 18,534 | 320 | 861; 144 | | 11% |

One run each, into 50,000 entries: `bench/targets many-nodes`, and `NODE_COUNTS='128 256' bench/targets nodes`. The first three had no fence; the logs of the others were not searched. **256 nodes make 68% of the rate of 64, and the target is 80%.**
The CPUs are 84 to 89% busy in the first three rows, so more nodes deliver less because each delivery costs more:

- With fewer mounts, fewer changes share a record and its packets.
- In the simulator at 20,000 a second, 256 nodes make 13.8 sends for a delivery against 11.4 of 64, at the same latency. More of the buckets are held at any time, so 0.40 leave in packets of their own, against 0.08. Each split
  makes more hints stale: 0.20 index lookups against 0.07.
- An idle cluster of 256 nodes used 1.3 CPUs on a busy machine, presumably for heartbeats.
- A profile of the nodes is flat outside the scheduler. Eleven nodes share each CPU and its caches, whose cost was not measured.

With free CPU time, growth is nearly linear. `simulate-deliveries --nodes N --mounts-per-node 2 --threads 1 --round-trip 300 --request 150 --prefill 50000 --change-name --host-part common --continuous --duration 3`
gives 414, 1,453, 5,855 and 23,096 a second for 1, 4, 16 and 64 nodes, which is 87% of linear. `bench/targets nodes` has no result for real processes: a timeout of the calling script ended its one attempt.

## What stands in the way

A hashed directory that is much larger than one checkpoint needs one scattered write for each delivery, and the table shows 0.9. At 40,000 a second that is about all the requests that this disk serves. Only
names that are adjacent in the order of their arrival remove it, which [time slices](time-slices.md) have since done. Below that, the limit is the [CPU time](where-the-time-goes.md) of any directory.
