# Any free block serves inodes, pages and data

## Problem

In format version 1 a chunk held one kind of unit until it was empty. A 32 MiB volume that was filled
with 32 KiB files, of which every other one was then removed, could create no file at 51% full
(`tests/compatibility/make-fragmented-volume`). `statfs` also counted free inode sectors as bytes.

The rule existed for replay. A journal keeps an image for seconds after another node has freed the
page, and replay replaces an *invalid* page, because it may be torn or never written. File data is an
invalid page too. The chunk's kind and version floor told them apart.

## Options

Only the last was built.

| Option | Outcome |
| --- | --- |
| Move files to empty a chunk | An inode's number is its address, so inodes cannot move. Data needs a map from blocks to files. |
| Keep a share of the chunks for metadata | It moves the point of failure, and does nothing for a volume that is already fragmented. |
| Convert after every journal has had a checkpoint | A cluster-wide protocol, in which one paused node stalls allocation. |
| Raise the chunk's floor at each conversion | Versions are logical clocks. A node that has not read the header gives a live neighbor a version below the new floor, and replay drops it. |
| A floor for each block | 16 KiB for a chunk of 8 MiB. Existing volumes have a header of 4 KiB. |
| A small use count in the header and in each page | It wraps, and nothing bounds the conversions in the life of a record. |
| **A kind for each block, and tombstones** | The block stores its own floor. The header takes at most 2.6 KiB. |

## The rules

A chunk keeps a default kind. A node converts blocks only if it finds neither a free chunk nor an eighth
of a chunk of the right kind, so a volume with room is allocated as before.

1. A conversion is a transaction under the region's lock, on blocks with no allocated unit. It sets the
   header's *conversion floor* to the node's highest version.
2. Every conversion is from or to data. Inodes become pages in two transactions.
3. A conversion to inodes or pages also writes a tombstone into each unit.
4. A conversion is durable and at home before its blocks are reserved, discarded or converted again.
5. Replay writes an image only if its block has the image's kind in the final header.
6. While other nodes run, replay replaces an invalid page of a converted block only with an image above
   the conversion floor.

## The argument

**Versions rise.** A free reaches the region page through the free queue, and a conversion reads that
page. Its tombstones are therefore newer than every image that the block has had. The next user's
reservation reads the page again.

**After a power loss,** all journals are replayed, and by rule 4 the final header is at least as new as
any use of the block. If it says data, no page is written. Otherwise each unit's tombstone, or a later
image, is in a journal or durably at home, and the highest version wins as usual.

**While other nodes run,** replay may write only what the dead node still has locked. It reads the page
and then the header.

| Page on the disk | Header | Conclusion |
| --- | --- | --- |
| Valid and older | The image's kind | The image never went home, so its lock never left. Write it. |
| Invalid | Another kind | The page was freed. |
| Invalid | The image's kind, never converted | By rules 2 and 4, nothing destroys a page before a header that says *converted* is at home. So the page is new, and still locked. Write it. |
| Invalid | The image's kind, converted | Only a power loss tears a block, so the read preceded the tombstones. If the image is above the conversion floor, it is one of them, and the dead node holds the region's lock. Otherwise the block may have a new user by now. |

Rule 2 exists for the third row. The home writes of one transaction have no order, so a direct
conversion could replace eight inodes with a page while the header on the disk still said *inodes*.

**Old data never overwrites a page,** for the reason that it never overwrote another file: a journaled
block is written only if its inode's final image is live, passes rules 5 and 6, and has the block's
epoch. Freeing a block ends the epoch or frees the inode.

**A discard** covers only free blocks whose kind is data.

## Summaries and statfs

A summary has 16 bits, and the region table cannot grow. Version 1 counted the free units, which for
inodes does not say whether a whole block is free. Version 2 counts free blocks in 11 bits and gives the
*spare* inodes, those in partly used blocks, a logarithmic level of 3 bits. Exact sums of used and spare
inodes took the page's 8 reserved bytes. `statfs` counts whole blocks as free bytes, and adds the spare
sectors only to the free inodes. A block with one live inode cannot hold data.

## One migration

The first mount of a version 1 volume changes one sector, the superblock, durably and before its first
transaction. Every page of version 1 stays valid, and so do its journals. A region page is replaced by the
first transaction that locks it, which reads the headers of that region's partly used chunks of inodes.
Until then its free blocks are a lower bound, so a `statfs` upgrades up to 74 such regions. A crash at any
point leaves a mixture, which is a valid volume.

The changes that are planned follow the same rule: each structure states its own encoding, a feature bit is
set before its first use, and nothing is rewritten in bulk. None of these is built.

| Change | Encoding | Constraint from this design |
| --- | --- | --- |
| Delta records | A flag in the journal header, which a node writes when it opens its empty journal | A delta needs a valid base, so it is never applied to an invalid page. A page's first record after a checkpoint or a handoff stays a whole image, as do tombstones. |
| A handoff that leaves the page dirty | None | The first row of the table fails: an older page no longer proves that the dead node has the lock. Region locks, and pages that are being freed, must still go home first. |
| A body that is sent once | A flag in the block descriptor | None: rule 4 holds for every reserved block. |
| Data checksums | An inode flag. Its 32 reserved bytes hold the checksums of a small file, or the address of checksum pages | Those pages need no area of their own, since any free block can become a page. |
| A small directory or body with its inode | A new page type that spans several sectors of one block of inodes | A mixed chunk's bitmap already has a bit for each sector. The page can tear, and its later sectors are not valid pages, so it should be a chain of sector pages, as the orphan overflow pages are. |

## Results

A 256 MiB volume took 6,893 files of 32 KiB. After every other one was removed, it took 24,721 files of 4 KiB,
and 3 KiB stayed free.

Three alternating runs on tmpfs, with a load average of 60 to 70 on 32 cores:

| | Before | After |
| --- | --- | --- |
| `fallocate` of 100 GiB on 20 TiB, elapsed | 3.6 to 4.2 s | 3.6 to 3.9 s |
| The node's user time for that | 0.78 to 0.87 s | 0.60 to 0.71 s |
| `fsck_benchmark`, 3 million files | 1.21 to 1.71 s | 1.24 to 1.81 s |

The first version tested each unit's kind and bit, and took 17% more user time than before. Searching the bitmap
by words made up for that. The rate of deliveries on a volume that must convert was not measured.

10,000 simulator seeds converted 862,000 blocks, and replay skipped an image by rule 5 or 6 about 47,000 times,
with no failure. Without those rules (`kReplayIgnoresConversion`) 12 of the first 100 seeds fail, and without the
tombstones (`kConvertWithoutTombstones`) 15. `ConvertedBlockTest` has the states of rule 6.

One wrong guess: decoding a header now checks that its floors are below its version, and a reservation read
back a header that it had just changed, whose version was still 0. The simulator gave EIO in 16 of 100 seeds.

One assumption of version 1 survived until seed 316273, about the 150,000th: adjacent units had one kind. A punched
hole therefore merged freed data into the run of a freed extent node beside it, and that run could never be returned.
