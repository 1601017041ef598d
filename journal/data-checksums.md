# Checksums of file data

## Problem

One changed byte of a body in the image was read back without an error, and fsck printed `clean`. An inode of format 2
has the XOR of its blocks' checksums, but only a repair used it. It needs the whole file to verify one byte, and any
whole-block overwrite, truncation or hole made it invalid.

The requirements: verify any block by itself; add no I/O to a message of up to 64 KiB; commit checksum and data
together; keep the files of older formats without rewriting them.

## Where the checksums live

Only the last option was built. The others failed on paper.

| Option | Why not |
| --- | --- |
| A table for each chunk, indexed by disk block | Another page and lock for each delivery, shared among nodes |
| A second tree for each file | Two trees to truncate, punch, replay, check and repair, and to keep consistent. With fixed ranges, a sparse file takes a page for each block |
| One checksum in each extent of at most 16 blocks | A 4 KiB read transfers 64 KiB. An overwrite must read the other blocks, and cannot heal one damaged block |
| Four bytes for each block, behind its extent | Chosen |

Each operation on extents then carries the checksums along, and the record that holds the mapping holds them too. Replay
did not change: journaled data is in the same record, and direct writes are durable before it.

- **32 bits**, the low half of XXH3, seeded with the block's index in the file. An inode then holds 74 blocks (296 KiB), or 16
  blocks in 10 extents; with 64 bits those are 37 and 8. Random damage passes once in 4 billion blocks. The hash is the one that
  each write already computed for format 2. The seed omits the generation, because a repair may draw a new one.
- **Aligned groups of 128 blocks** bound an entry to 536 bytes, so a node splits between entries and merging has one result.
- **Unwritten extents count their checksums** in a page's capacity without storing them, and an insertion leaves room for two
  entries. Sequential writes to a preallocated file therefore need no space. Storing nothing keeps `FALLOC_FL_ZERO_RANGE`
  within the smallest journal.
- **Read-ahead** verifies without the lock, so a mismatch may be a concurrent change. It logs nothing, and the read repeats its
  own range under the lock. That also keeps damage beyond a read from failing it.

## Older files

Giving an unverified block a checksum would certify whatever it holds. So a partly overwritten block of an old extent stays
without one, and the whole-file checksum now means the XOR of just such blocks; appends leave it valid.

Up to 128 KiB, a read fetches the whole file in one request and compares the XOR. The first change converts such a file. If the XOR is
wrong then, the damaged block is unknown, so every block gets an inverted checksum and heals when it is overwritten.

## What went wrong

- **ENOSPC came early.** A long write or `fallocate` claimed all free blocks as data, and then failed for want of an extent
  node, with up to 8 MiB free. That was possible before, but a large file rarely needed a node. Twelve tests of full volumes
  failed. Claiming one page first does not suffice, because 2,048 blocks can need three. Now a transaction that finds no page
  gives up its data claims, takes the page and runs again.
- **A lost leaf became zeros.** A 25 MB message had no extent node and now has seven, and a repair turned the range of a corrupt
  one into a hole. It now maps free blocks with a wrong checksum there, if the inode's block count shows that the file had
  no holes. The lost blocks of a sparse file still become holes. Salvaging the entries of a corrupt leaf by their checksums is possible, and not built.
- **`cp` stopped seeing holes.** It looks for them only if `st_blocks` is below the size, and the nodes of a preallocated file outweighed
  a small hole. `stat` now omits the nodes that format 3 creates, about 0.1% of a large file; `statfs` counts them.
- Merging all adjacent freed blocks into one run left the simulator without a deferred truncation in 400 seeds. A truncation now merges
  only what the group boundaries have divided.
- The fuzzer's first check asked fsck whether it still saw the damage, and failed on an inode that the repair had rightly left in free space.

## Cost

Counters of the nodes for each item, before and after, on two nodes:

| Item | Journal bytes | Pages read | Pages written home |
| --- | --- | --- | --- |
| Create and write 4 KiB | 8,527; 8,529 | 0.06; 0.06 | 1.31; 1.32 |
| Create and write 64 KiB | 70,824; 71,268 | 0.06; 0.06 | 2.23; 2.24 |
| Write 25 MB | 319,000; 422,000 | 3.0; 3.3 | 113; 120 |
| Read 25 MB on the other node | | 1.1; 7.1 | |
| Random 4 KiB write into a hole of a 4 TiB file | 7,947; 7,965 | 0.01; 0.01 | 0.23; 0.25 |
| Random 4 KiB overwrite in 1 GiB | 5,120; 8,702 | 0; 0.95 | 0.01; 0.91 |
| Random 4 KiB read in 1 GiB | | 0.01; 1.01 | |

The number of records is unchanged. The 60 further bytes of a 64 KiB file often start another sector of the record. The last two rows are the price: a lock caches 32 pages, or 112 MiB of a
file, and a record holds whole leaves. A larger cache and journal deltas would remove most of it.

`bench/counts` with two nodes gave 14,558 and 14,585 bytes to the array for a delivery, and the same 31 requests, 68 sends and 5.7 durable
writes. Instructions and allocations were not counted: valgrind 3.19 lacks `fsopen`, so the node cannot mount under it.

## Tests

`DamagedFileTest` and `DamagedDataTest` fail on 8ce94b6, which returns the changed bytes. `RandomChecksumTest` compares random changes,
damage and power losses with a model. Each simulation verifies the data of its crash images and ends with a damaged read.
