# Searching and editing buckets in place

## Problem

Each search copied the root page, decoded its children into a vector, copied the bucket and validated all its entries. A change searched
twice, copied the page twice more, and moved half of the entries to keep them sorted. A delivery with its path walks makes 17 searches.

## Design

The [rewrite](hot-path-rewrite/bucket-layout.md) compared sorted, slotted and unordered buckets. Its choice stands: **an insert appends**, and a
removal moves the last entry of the same length into the gap. A sorted page is a valid unordered one, so no released volume migrates.
Listings and splits sort.

- `DirectoryView` copies the 80 bytes of fields and refers to the items. A changed image is built with one copy, which the cache's
  immutable images need anyway. Splits, merges and listings keep the owning `DirectoryNode`.
- A search does not verify the order of an index's children. The page that it reaches states its own range, so a wrong order gives EIO.
- The node remembers the bucket and the hash of recent names. A repeated search skips the root and the indexes, if that bucket needs no wait.

## Results

For one delivery, by callgrind on one of two nodes with 20,000 entries. Single runs, inclusive of the transaction's lock and page lookups.

| | Before | After |
| --- | --- | --- |
| Instructions in `find_entry` | 31,582 | 22,306 |
| In `set_directory_entry` | 12,663 | 8,818 |
| In hashing | 4,127 | 2,851 |
| Allocations for pages and entries | 51 | 3 |

## Wrong guesses

**The path through a stale hint was left as it was**, and became slower when bodies began to restart instead of waiting. The run that
locked the index restarted for the bucket, the next run found the fresh hint, and so none returned the index's lock. Each later split had to revoke it.
A restart also took the wrong bucket's lock again. One loop now descends through hints and locked pages alike, and a stale hint restarts without locks.

| 64 nodes with one host name, `experiments/host_groups/compare` | Revocations for each delivery | Deliveries in the first second |
| --- | --- | --- |
| `hot` | 0.30 → 0.12 | 17,982 → 19,172 |
| `new` | 0.35 → 0.12 | 3,082 → 3,654 |

Those two builds also differ by changes to the journal, which do not affect revocations.
