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
