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

## Fix

- A split that gets its index with three nodes queued behind it moves the buckets into up to 16 new indexes one level lower, and dismisses the queue. That changes no other page, and the nodes continue in parallel.
- A split that was granted a higher index than it needs by then returns it at once.
- A split of a full bucket sees in the index whether another came first, and no longer reads the bucket for that. Such a turn takes one round trip instead of three.

The alternative was to split the fullest siblings in the same turn, chosen by a length query. It was not built: it adds a round trip to each turn, leaves the readers in the queue, and does not help splits for contention.

`DeliveryModelTest.BucketsThatFillUpTogetherAreSplitInParallel` uses long names, of which a bucket takes 14. Its second second had 215 deliveries before, and has about 3,600.
