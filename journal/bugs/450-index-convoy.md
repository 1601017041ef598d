# Splits queued at one index page

On 64 separate machines with one host name, single deliveries took 3 to 7 s, in [runs that followed a pause](../time-on-separate-machines.md#a-load-that-returns-after-a-pause). No answer was wrong.

## Cause

The pause was a coincidence. Contention gives `new/` 4,096 buckets of equal width below about 32 indexes, and the keyed hash fills them evenly. They all become full between 190,000 and 300,000 entries,
which was the second run into a directory. Each split took its index exclusively for four round trips, so an index allowed about 25 a second. A trace of the grants on the real machines showed one
index with 20 to 38 queued nodes for 4 s, and 0.6 s for each pass through that queue. A delivery needs up to three passes: to read the index, to split, and to replace its hint. Its mount's other calls wait meanwhile.

The first guesses were wrong:

| Guess | Test | Result |
| --- | --- | --- |
| Merges of the idle `tmp/` leave wide buckets | The counters of the real runs | At most 687 merges of 16,000 buckets, all after the load |
| The nodes' restart, or the servers' packet limit | Both added to `simulate-deliveries` | At most 0.53 s in six runs |

No simulation had delivered enough. With 22 s of load instead of 5, and no pause, it has the stall too.

## First fix

- A split that gets its index with three nodes queued behind it moves the buckets into up to 16 new indexes one level lower, and dismisses the queue. That changes no other page, and the nodes continue in parallel.
- A split that was granted a higher index than it needs by then returns it at once.
- A split of a full bucket sees in the index whether another came first, and no longer reads the bucket for that. Such a turn takes one round trip instead of three.

The alternative was to split the fullest siblings in the same turn, chosen by a length query. It was not built: it adds a round trip to each turn, leaves the readers in the queue, and does not help splits for contention.

## Second fix

With that alone, a slower cluster still had 5.7 s, now in the first 8 s of a new directory. The trace showed the same queue in another form. Contention had split the root 16 ways before most nodes arrived, so 8 indexes
took all further splits. Deliveries that only needed a hint waited in those queues for up to 3.5 s. They then held the index shared while they waited for their bucket, which delayed the next split for up to 1.5 s.

In a shared period, a hint now comes from a snapshot, which waits for the current holder only and holds nothing. After 8 snapshots, or if the lock server lacks the page, a transaction locks the indexes as before.

## Result

64 machines with one vCPU, 8 mounts of 2 threads, one host name, a new volume for each run, seconds 4 to 30 of a closed loop. The rows are in the order of the runs, all on one cluster whose speed varied. Every delivery was verified.

| Build | Deliveries/s | p99, ms | Longest, s | [Handovers](451-handover-under-saturation.md) |
| --- | --- | --- | --- | --- |
| Before, f7f8fdba | 6,652 | 1,458 | 5.5 | 5 |
| First fix | 7,653; 5,008 | 590; 1,081 | 2.9; 5.7 | 2; 1 |
| Before | 4,479 | 1,425 | 4.1 | 2 |
| **Both** | 7,538 | 336 | 0.9 | 0 |
| Before | 6,512 | 942 | 5.2 | 1 |
| **Both** | 9,782 | 270 | 0.7 | 0 |
| Before | 8,023 | 1,229 | 7.5 | 2 |
| **Both** | 7,945 | 422 | 1.3 | 0 |
| **Both**, the same directory after 15 s without nodes, seconds 6 to 10 | 10,415 | 236 | 0.5 | 0 |

All runs with a fix but the first also logged long waits. The second fix was not measured without the first.

In the simulator, `--mounts-per-node 8 --threads 2 --round-trip 6000 --continuous --change-name --duration 22` fell from 17,000 a second to 10,400 in second 16, with a longest delivery of 1.7 s.
With the first fix it falls to 13,800, and the longest takes 0.42 s.

**What remains** is the start in a directory of one page: all nodes take turns at the root and at its first few buckets, for up to 2 s at a round trip of 8 ms. A split still holds the higher indexes shared while it waits for a lower one.

`DeliveryModelTest.BucketsThatFillUpTogetherAreSplitInParallel` uses long names, of which a bucket takes 14. Its second second had 215 deliveries before, and has about 3,600.
