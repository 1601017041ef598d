# Moving a hot directory's locks

## Problem

With one lock for a directory and a flush for each handoff, all nodes together make about one change
for each flush time. Five techniques avoid that. `cluster up --disable NAME` turns each off.

| Technique | What it does |
| --- | --- |
| `contention_split` | Splits a bucket eight ways when writers wait for it, even if it is empty |
| `flushless_handoff` | A lock leaves after a plain home write, because the journal has the page |
| `value_block` | The grant carries the page |
| `prompt_return` | A bucket that several nodes write is returned after each change |
| `exclusive_grant` | A lookup gets the exclusive mode if nobody else holds the lock |

## What each gains alone

64 nodes, one `tmp/` and one `new/`, 1 ms flush latency, closed loop.

Without `contention_split`, two runs gave 797 and 815 a second, and without all five 430 to 450.
Turning off any one of the other four was within the noise.

Splitting on contention is worth a factor of ten or more: without it, an almost empty `tmp/` is one
page, and the cluster runs at one change for each flush time. `exclusive_grant` and `prompt_return`
were added together, which took three alternating runs from 7,451 (7,117 to 7,538) to 9,627 (9,416
to 10,046) a second.

## What went wrong on the way

**Splits below the root.** Every writer holds the root page shared, so each split of a bucket
directly below it revoked all 64 nodes. A shared directory now moves its buckets under index pages,
which are only hints, once the root has four children.

**Contention went unnoticed under overload.** A wait counted only if the bucket had changed within
20 ms, and under load a delivery took longer than that. The limit is now 100 ms.

**One name, 19 renames a second.** The replaced inode is out of lock order half of the time. The
restart released the bucket too, so the rename queued again behind 63 nodes and then found another
inode there. Keeping the locks below the missing one gave 352 a second. The rest of the gap to one
rename for each flush time is probably the kernel's lookup of the target, which moves the bucket and
the inode once more between any two renames; that was not profiled.

Locks on single names and forwarding an operation to the lock's holder were not built.
