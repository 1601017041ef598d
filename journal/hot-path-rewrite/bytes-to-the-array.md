# Sending a delivery's bytes once

> Not in the product. This describes the [unreleased rewrite](README.md).

## Problem

`bench/counts` showed 19.5 kB sent to the array for a 4 KiB delivery, against a budget of 8. Every byte is also
encrypted, decrypted and logged. The body went into the record and then in place. So did the whole bucket, for
a change of 60 bytes. Each commit repeated the create's record. `docs/replay.md` has the resulting rules.

## What each change gains

`experiments/journal_bytes`, 8 simulated nodes, 100,000 entries, one seed. Request headers are included.

| Design | Bytes for a delivery | Cost of that row |
| --- | --- | --- |
| **As built** | 7,683 | |
| The body goes through the record | 11,936 | 4,253 |
| Whole images in records | 10,828 | 3,145 |
| Whole pages in place | 10,152 | 2,469 |
| A commit repeats received records | 8,758 | 1,075 |
| All four | 18,922 | 11,239 |

The second and third rows also need buckets in arrival order: an insertion into a sorted one moves half the page.
64 simulated nodes with 2% of racing renames sent 7,490. On 8 real nodes, runs gave 7.6 to 7.9 kB, and one under callgrind 8.3. Buckets of uniform hashes fill and split
in waves, and a split writes three pages almost whole.

## Deltas

`format.md` rejected deltas because a torn page has no base. `block-conversion.md` planned a whole image after
each checkpoint or handoff, as PostgreSQL has. That would have saved nothing here, since a bucket of a large
directory is handed off after every change.

No base is needed if a delta only *assigns* bytes. After a power loss each sector has some version since the
last flush. A byte that has changed since then is set by a delta that is still in a journal, and any other byte is
the same in all those versions. Logical records, such as "insert this name", would be shorter still, and do need a base.

Journals are trimmed independently, so an old delta can outlive a newer one. Applying it would undo the trimmed
change. Each delta therefore names its base version, and replay starts after the last gap.

The changed sectors of a page are one request, which is atomic for readers. As two requests, a live node's write
could look like a dead node's torn page.

What it costs: a journal no longer heals a page that the medium has corrupted, and a damaged record takes the
later deltas of its pages with it. Images of up to a sector therefore stay whole, which covers inodes and small
directories. Replay now keeps each page's latest image and deltas in memory, where it kept a summary.

The reservation is an ordinary page with deltas. Its runs were sorted, so using up the first one would move all
others. `RunList` keeps their positions. Deriving the reservation from the inodes in replay would save about 160 bytes
more, and was not built.

## A body beside its record

`format.md` had rejected this too: once the block is reused, a committed record fails its checksum.

| Way to tell reuse from a lost write | Outcome |
| --- | --- |
| The array makes a connection's writes durable in order | True of one intent log, false of a raw device and of bodies that bypass the log. |
| Waive the checksum if the inode is newer somewhere | The end of one journal would depend on the others and on chunk headers, so a node could not trim alone. |
| Keep the lock until a later record is durable | A flush in the handoff of an idle node. |
| **A statement that the record was durable** | Records had one already. A marker sector supplies it when no record follows. |

Under load 0.01 to 0.02 markers are written for a delivery. The free queue's drain gained a flush, in the background.

Two cases were found by reasoning, and have tests in `NewDataTest`. Replay itself overwrites a new block, so it must
write the marker first, or its repetition ends the journal earlier. And a node that restores its tail twice must skip
the blocks of records that were trimmed in between.

With the block server writing long bodies past its log, the disk writes 1.16 bytes for a byte of mail, down from 2.06.

## A handoff that leaves the page dirty

Built without its recovery, which makes these figures upper bounds. Deliveries in a simulated second, 8 nodes:

| Target | Round trip | Written first | Left dirty |
| --- | --- | --- | --- |
| Unique names | 0.1 ms | 4,758 | 4,797 |
| 16 names | 0.1 ms | 3,703 | 3,799 |
| One name | 0.1 ms | 1,764 | 2,046 |
| Unique names | 2 ms | 824 | 818 |
| 16 names | 2 ms | 489 | 538 |
| One name | 2 ms | 168 | 198 |

With 100,000 entries it saves 16 bytes, since each node still has to write before it trims. Never writing a
bucket's changes would save 993. It gains nothing for unique names, whose write already shares a packet, and 16 to 18% for one name.
In exchange, the loss of a lock server or an evicted value would need a replay of live nodes' journals, and a checkpoint
would need a lock or a conditional write. It lost.

## Instructions and allocations

Records, per-resource state and write-back batches with their coroutines are reused, and a caller waits on a queue
without a frame. One timer serves all records. In `bench/counts instructions`, `src/journal` went from 38,000 instructions
and 61 allocations for a delivery to 16,700 and 0.6. Checksums are 3,000 of those. Not comparing
images that stay whole saved 2,200; the other steps were not measured alone.

Records are now so short that a quarter of a ring would hold about 4,000 deliveries, whose pages replay must read. A checkpoint
is therefore also due after 8,192 updates. The ring is then about 95% empty, and `journal.ring_full` did not show in any run.

## What went wrong

- The first version took a newly allocated page's base from the lock's cache, which can hold a tombstone from an
  earlier use of the block. Only one sector was written, over other content. 13 of 2,000 seeds failed.
- A new block was dropped from memory once it was durable, so an append after `fsync` had to read it back. It now
  stays until its inode is written.
- The simulator finds eight of the nine new injected faults within 600 seeds. It missed the reuse of a block
  without a flush in 1,500, so `NewBlockTest` constructs that state.
