# 601: A delta from an earlier use of a block made a journal unreplayable

**Found by** an independent tester, who read the commit path and then built the case from ordinary calls.

**Symptom.** After a node's kill, calls hung and the volume no longer mounted. A repair moved 15 to 92 acknowledged names to `lost+found`.

**Cause.** Two mistakes met.

1. A stale index hint led a node to a former bucket whose block had become a root page. It cached that page under the bucket's lock, and the lock server kept it as that lock's value.
   The page then changed under its own lock, so the value was stale.
2. When the block became a bucket again, the commit should have ignored the cached value, because the page was newly allocated. It tested that by searching the claims, after the slot allocator had emptied them.
   So the stale value became the base of a delta.

**Fix.** Both are removed, and either change alone ends the loss.

- `write_image` marks a page as new, while the claims still exist.
- A lock never caches a page that another lock covers. A directory page of another role, an inode of the other class, or an extent node at the lock's address stays pinned in the one transaction that read it.

These are the places where an image can outlive its block's use:

| Cache | Why it is safe |
| --- | --- |
| A lock's value, on the node and the server | It is now a page that only this lock changes, or a tombstone. A tombstone can be stale, but only says that the block has no page of this lock, and its type is no delta's base |
| Other pages under an inode's lock | Freeing one replaces it by a tombstone under the same lock. They are never passed as a base |
| The journal's last dirty image | It has one owner, which `WriteBack::begin_append` asserts, and is the page's previous version |
| Index hints and recent buckets | Hold addresses only. The page that they lead to is verified under its lock |

**Tests.** The simulator checks each delta, when its record reaches the disk, against the page that a replay would find there. `simulate --reuse` takes blocks through the three uses on a small volume.
With both mistakes planted (`planted.UseStaleDeltaBase`), 6 of 12 seeds fail. `SimulationTest.BlockReuseFixedSeedsPass` runs those 12. The tester's script recovers from all its 10 kills.

The random workloads were not extended. A hint is dropped at its first stale use and needs over 3,000 names to exist, so a run would get only a few chances.

**Cost.** A search of the claims, which is usually empty, for each written page. A stale access no longer leaves a page in the cache.

A volume that already has such a record mounts with those pages in quarantine, and needs `fsck --repair` ([737](737-unreplayable-page-stops-recovery.md)).
