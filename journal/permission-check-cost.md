# What a permission check costs the node

## Problem

12 of a delivery's 22 requests are GETATTRs of directories, and each ran a transaction. The plan was to make them nearly free, and so to bring the node from 450 µs much closer to its budget of 280.

## The profile

`perf` on 6 nodes of 8 mounts, bound with their callers to two CPUs of a loaded machine, with Linux 7.3 and without profile-guided optimization. Percent of the node's samples after the changes below, in one run:

| Part | Share | Of that |
| --- | --- | --- |
| 3.9 sends | 17 | 9 to wake a server on another CPU |
| 22 replies, and the switches to their callers | 18 | 9 to wake the caller |
| Reads of the device, 7 of which fail with EAGAIN | 6 | |
| 6 reads of procfs | 4 | 1 for the ptrace check, 1 for formatting |
| Polls, yields and receives | 6 | |
| Interrupts, faults and the rest of the kernel | 7 | |
| Our code | 31 | No function above 1 |
| GnuTLS, libc, tcmalloc and the other libraries | 11 | 1 for about 130 reads of the clock |

**The guess was wrong.** Before the changes, all of a directory's GETATTR but its procfs read and its reply was under 3% of the node. A request costs by its two context switches, and not by its handler.

## What each change gains

Callgrind with simulated caches of 32 KiB, on one node of four with one mount, 20,000 entries and 22 requests. One run before and one after both changes, so the rows compare calls.

| For one delivery | Before | After |
| --- | --- | --- |
| `AttributeCache`: transactions | 20.5 | 8.3 |
| `NodeTable`, a count of subdirectories: searches by name | 24.9 | 13.6 |
| `NodeTable`, 16 recent nodes: searches by ID | 35 | 6 |
| Instructions | 275,000 | 261,000 |
| Misses of the instruction cache; of the data cache | 13,300; 5,400 | 12,500; 5,000 |
| Allocations, of which about 34 are in GnuTLS | 58 | 57 |

The second run also had 6 more iterations of the event loop. Two clusters of 2 nodes then ran at the same time on one CPU, each at 320 deliveries a second.
A node took 958, 932 and 904 µs against 955, 953 and 941: **about 2%**. A comparison at full size gave no result, because 17 of its 24 intervals had over 8% of steal time.

## The cache

| Option | Verdict |
| --- | --- |
| A ready reply in each mount's node, which revocations and commits invalidate | Not built. Each path that changes or drops a page would have to find the nodes of all mounts, and one omission is a wrong answer |
| **An entry that holds the two page images, and compares their addresses with the locks' caches** | Chosen. Nothing invalidates it. It costs two searches of the lock table, which also keep both locks recently used |
| A handler without coroutines for a hit | Not built. It would state the eight guards of that handler twice, to save 5,000 instructions |

With `stoppable`, only a check that has inherited a confirmation uses the cache.

## Directory descriptors

`tandemfs bench --directory-descriptors` calls `openat` and `renameat`. That is another workload, and no gain of the product. The guess was that it halves the requests, but it saves only the checks of the ancestors:
16 instead of 22 in the benchmark, and instead of 28 in a Maildir. All six procfs reads remain, because they are for `tmp/` and `new/` themselves.
The one interval without steal time made 34,070 deliveries a second at 461 µs in the node and 149 in the generator, in the set-up of [the second row here](address-spaces.md#result).

## What stands in the way

| Cost | Obstacle |
| --- | --- |
| Requests | Each costs the node and its caller about 20 µs, or 3% of both. [Bug 331](bugs/331-late-attribute-timeout.md) excludes a cache for the six checks of ancestors, and [FSYNC](fsync-request.md) and FLUSH each keep a promise |
| procfs | No read can be omitted provably. Between any two of the six, a security module can end the call without a request, and the thread's next GETATTR can be an `fstat` |
| Reads that fail with EAGAIN | About 1%, and [level-triggered polling](wakeups.md#the-yields-as-built) did not recover it |
| Our code | 12,500 misses of the instruction cache, of which no function has 2%. AES-GCM, checksums and copies are a fifth of the instructions |
| The generator | 84% of its time is in the kernel, and about half of that in wakeups and switches. Encoding a body is 1.5% of it and formatting the names about 2%, so neither was changed |
