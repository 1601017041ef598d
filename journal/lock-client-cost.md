# Using a cached lock cheaply

## Problem

A delivery uses about 100 cached locks and requests 3. The lock layer took 23,800 instructions for that: each use hashed twice, moved a list element,
and had a coroutine frame if it came through `acquire`.

## Decision

The [rewrite's client](hot-path-rewrite/lock-client-cost.md) is ported, which has the gain of each part: one intrusive hash table, reused entries, `LockRequest` in place of a
coroutine, inline guards, and an LRU order with a resolution of 1/16 of the cache. A value block, like every `SharedBytes`, is one allocation without atomic counts.

Callgrind on one of 4 nodes, 2,000 entries, one run of about 140 deliveries each. Code that is inlined into a caller counts for the caller.

| Instructions for each delivery | Before | After |
| --- | --- | --- |
| In `src/lock` | 23,800 | 12,800 |
| In XXH3, by selecting AVX2 at run time. Other changes lie between these two runs | 16,400 | 7,900 |

## Not ported

**Releases as deltas.** Only the final name's bucket is large, so they would save about 3 kB of a node's 20 kB of TLS traffic, and nothing where a host keeps its buckets. By arithmetic that is
under 1% of the CPU time. The price is a second state of each value on the server, which must never be granted.

## What remains

A lock server's time is for each packet, not for each lock. On 8 nodes of 8 mounts a delivery took 2.15 round trips and 66 µs there, on a busy machine:

| Share of samples | Where |
| --- | --- |
| 27% | `send`, which on loopback includes the receiver's TCP and its wakeup |
| 23% | `epoll_wait` and `recvmsg` |
| 27% | GnuTLS, libc and the allocator |
| 19% | Our code; 11% with its callees is the lock table |

A node asks each of three servers once in 2.4 ms at 625 deliveries a second, so requests cannot share packets without a delay of milliseconds. The budget of 30 µs needs fewer requests, as with host groups.

GnuTLS makes 38 of a node's allocations for each delivery, for its records, which alone exceeds the budget of 30. It takes 3.5% of the node's samples, so a record layer of our own was
[rejected](event-loop.md#the-tls-library) again.
