# Moving a hot directory's locks

## Problem

With one lock for a directory and a flush for each handoff, all nodes together make about one change
for each flush time. Five techniques avoid that. `cluster up --disable NAME` turns each off.

| Technique | What it does |
| --- | --- |
| `contention_split` | Splits a bucket 16 ways when writers wait for it, even if it is empty |
| `flushless_handoff` | A lock leaves after a plain home write, because the journal has the page |
| `value_block` | The grant carries the page |
| `prompt_return` | A bucket that several nodes write is returned after each change |
| `exclusive_grant` | A lookup gets the exclusive mode if nobody else holds the lock |

## What each gains alone

64 nodes, one `tmp/` and one `new/`, 1 ms flush latency, closed loop.

| Turned off | Deliveries/s in three rounds of `bench/targets hot` |
| --- | --- |
| Nothing | 11,337; 11,432; 9,936 |
| `contention_split` | 1,866; 1,016; 903 |
| `exclusive_grant` | 8,898; 8,596; 8,053 |
| `prompt_return` | 9,609; 5,956; 7,289 |
| `value_block` | 9,980; 8,328; 7,685 |
| `flushless_handoff` | 10,994; 7,890; 8,753 |

Other work shared the machine for part of the time, so only the first factor is precise. Splitting on
contention is worth a factor of ten: without it, an almost empty `tmp/` is one page, and the cluster
runs at one change for each flush time. Each of the others is worth roughly a quarter. With all five
off, an earlier commit made 430 to 450 a second.

## The first seconds of a shared directory

On separate machines, 64 nodes that began to write a new directory needed half a minute to reach
3,000 a second. `build/simulate-deliveries` reproduces that in a second of CPU time. A turn of 64
nodes at one lock takes 0.7 s there, and the split queued again for each page that it allocated and
for its upgrade of the root. Each row below adds to the one above; the patches are in
`experiments/contention_split`.

| Variant | Deliveries in seconds 1 to 10, round trip 3 ms | In second 1, round trip 0.2 ms |
| --- | --- | --- |
| 8 ways | 6 2 3 27 17 59 287 31 482 198 | 5,069 |
| Claim the pages before any lock | 6 4 20 51 105 277 568 197 1330 366 | 6,207 |
| Lock the root exclusively at once | 6 2 24 59 137 228 16 737 602 1337 | 6,456 |
| Return the new locks | 6 2 32 121 582 466 755 1460 2256 1439 | 9,033 |
| **16 ways, 8 index pages, and a waiting node counts as contention** | 6 2 87 1343 858 1431 2532 3032 2784 3799 | 12,110 |
| 32 ways, 16 index pages, bucket locked exclusively at once | 6 9 202 758 3489 3988 4006 3745 4120 4075 | 17,666 |

32 ways ramps faster, but every mildly contended mailbox would get 32 pages, and it is at the limit
of 32 runs of pages that one transaction can claim. We found that limit by exceeding it: with 64
ways and a claim for each page, the split waited for room that its own claims occupied, and the
cluster stopped. With 8 mounts on each node and a 3 ms round trip, every variant tried stays below
100 a second for the first eight seconds; the split still waits a whole turn at each level.

## What went wrong on the way

**Splits below the root.** Every writer holds the root page shared, so each split of a bucket
directly below it revoked all 64 nodes. A shared directory now moves its buckets under index pages,
which are only hints, once the root has four children.

**Contention went unnoticed under overload.** A wait counted only if the bucket had changed within
20 ms, and under load a delivery took longer than that. The limit is now 100 ms, or 1 s
while another node is waiting.

**One name, 19 renames a second.** The replaced inode is out of lock order half of the time. The
restart released the bucket too, so the rename queued again behind 63 nodes and then found another
inode there. Keeping the locks below the missing one gave 352 a second. The rest of the gap to one
rename for each flush time is probably the kernel's lookup of the target, which moves the bucket and
the inode once more between any two renames; that was not profiled.

**Open: the renewal of a write window.** If no node renews a window in its last 250 ms, every
writer asks for the root exclusively, inside a rename that also waits for the other directory. On a
slow network with concurrent renames, 64 such requests take longer than the next window. Renewing
in a short transaction of its own, one at a time on each node, should end that.

**Open: one node's concurrent renames.** A lone node's `tmp/` never splits, and a lookup waits for
the flush of the latest rename in its page. Renames of cold files out of one directory also get one
journal record each, probably because the root is held exclusively while they read.

Locks on single names and forwarding an operation to the lock's holder were not built.
