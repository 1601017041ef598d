# On-disk format: what one delivery may touch

## Problem

A mount has 1.6 ms for a create and a rename, and the rename's flush takes 1.0 ms. A lock round
trip for allocation, a read of a bitmap or a second flush on that path misses the target. The
format must also survive replay of 64 independent journals, although blocks are freed and reused
between nodes all the time. These choices were made by reasoning before any code existed; entries
that measure them say so.

## Decisions

**After-images, not deltas.** A delta needs its base page, so a torn page cannot be rebuilt, and
deltas of one page from several journals must all survive and be merged in order. An image needs
one comparison. The cost is about 3 KiB for a bucket. Two things reduce it: an image omits the
page's unused bytes, and a record keeps only the last image of each page.

**One version for a whole transaction.** A transaction stamps all its pages with one more than the
highest version that the node has read or written. A free reads the page and writes the free
queue; the queue is applied to a region; a reservation reads that region. The version therefore
rises along every path from a free to a reuse, and a new page needs no read of its old content.

**An inode is one sector.** It cannot tear, it has its own lock, and its number is its address.
Packing eight inodes under one lock would make a consumer's unlink revoke a producer's create.

**Foreground transactions never lock a bitmap.** Each node owns three structures under a lock that
does not move: a reservation (units taken from the bitmaps ahead of need), a free queue and an
orphan table. Background transactions move batches between them and the bitmaps. The alternative,
a node that holds its allocation group, stalls that node whenever a consumer frees into the group.

**Chunks have one kind** (inodes, 4 KiB pages or file data), and change kind only when empty. Never
converting a chunk is simpler, but a volume once filled with empty files could never hold data
again. Waiting for a checkpoint of every journal needs a cluster-wide protocol. Instead the chunk
header records the kind and a version floor, and replay consults it (`recovery.md`). This proved too
coarse: a fragmented volume has no empty chunk. Version 2 converts single blocks (`block-conversion.md`).

**Small writes and all overwrites go through the journal; large writes to holes go directly.** The
options for making a small file durable:

| Option | Flush times for fsync | Why not |
| --- | --- | --- |
| Write the data durably, then the record | 2 | Doubles the serial section of a rename without fsync |
| Write both at once, verify a checksum in replay | 1 | Three durable writes for a delivery. Once another node frees the block, a committed record fails verification |
| Data inside the record (chosen) | 1 | The data is written twice, and replay could overwrite a reused block |

The last hazard is closed by the inode's `data_epoch`. All live journaled data of a file has one
epoch and lies in one journal. A node starts a new epoch when it takes over writing from another
journal or frees some of the file's blocks, and first makes the old epoch's data durable at home.
Deleting a file needs no flush, because a freed inode has no epoch.

**Directories are trees ordered by a keyed hash.** Extendible hashing doubles its table in one step
and needs a lock that everyone shares. A tree splits one bucket and one index page. Every page
states its directory and its hash range, so nodes use index pages as unlocked hints and verify at
the bucket. Holding index pages under shared locks would cost 800 splits a second times 64
revocations at the target rate.
