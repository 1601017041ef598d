# What the lock client costs

> This describes the [unreleased rewrite](README.md). The product has [most of it](../lock-client-cost.md).

## Problem

The lock client took 19,100 instructions and 10.6 allocations for each delivery, against a budget of
9,000 and 6. Half of the instructions were for about 90 uses of cached locks.

## Changes

Instructions for each delivery from `VERBOSE=1 NODE_COUNT=8 bench/counts instructions`, with one host name.
Other layers changed between the runs, so each row gives the functions concerned.

| Change | Gain alone |
| --- | --- |
| One intrusive hash table in place of a map for each shard | `try_acquire`: 7,000 to 4,500 |
| Reused entries | 3.3 allocations to 1.0, which is the cache still filling |
| A value in one buffer; `LockRequest` in place of a coroutine | 4.4 allocations to 2.2; 2.3 to none |
| Inline guards, and an LRU order with a resolution of 1/16 of the cache | Acquire, access and release: 6,200 to 2,400 |
| A release carries the changed ranges of its value | The `net` layer: 77,500 to 72,700. The comparison costs 1,200 |
| Inode locks 112 at a time, not 16, from one or two shards | Not measured alone. By arithmetic, 0.1 sends |
| Host groups, with a name for each host | 15,200 to 11,000, before the inline guards |

With ThinLTO it now takes **9,600 instructions and 3.6 allocations with one host name, which misses the
budget by 7%**, and 5,700 and 2.3 with a name for each host. Without deltas the layer would be nearer its
budget, and the node slower. These runs are too short to fill the cache of 16,384 locks, so they omit the
eviction of each inode's lock.

A delta needs the server to keep the value through an exclusive hold. It keeps it as a base that it gives to
nobody, and erases it at the next exclusive grant, so a failed holder's base is never used. A wrong base
would fail the next node's checksum. The injected fault `kGrantDeltaBase` hands a base out.

## What failed

**Delaying the releases of evicted and dereferenced locks** until the next packet to their server
(`experiments/delayed_releases`). We expected each to cost a packet. But evictions come 64 at a time for
consecutive inodes, which share a shard. Sends for each delivery in `simulate-deliveries`:

| Load | At once | Delayed |
| --- | --- | --- |
| Two nodes with full lock caches | 6.66 | 6.70 |
| 100 mailboxes with consumers, two seeds | 37.7; 37.3 | 37.4; 38.2 |
| Races with readers, two seeds | 25.3; 16.6 | 25.2; 16.8 |
