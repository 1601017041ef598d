# Repair

## Problem

fsck could only report. One corrupt journal header or record kept a whole volume from mounting, and
a corrupt directory page gave EIO for good. A repair must keep every file that can be kept, must
survive its own interruption, and must work at 300 million files.

## Atomic, not ordered

| Design | Outcome |
| --- | --- |
| Write in place, in an order that a second run can always continue | Rejected on paper. A rebuilt directory frees the buckets that are the only source of its names, so each pass needs its own copy-on-write argument. A bug is found only after it has been written. |
| Use the nodes' journal | Rejected. It is atomic for one record, and a rebuilt directory of 20 million entries is 1.5 GB. |
| Compute in memory, check, then write through a redo log | Built. The passes are plain code on an overlay device, and the ordinary check verifies their result before a byte is written. |

The log needs space that nothing refers to, also on a raw device and on a full volume: the rings of
the closed journals. A feature bit keeps nodes, older builds included, from a half-written volume.
The bit is set as late as possible, so a repair that fails for lack of space leaves a volume that
mounts as before. The price is memory that follows the changes, and a second check: half of an 83 s
repair of 60 million files is the two checks.

Only the salvage of journals writes outside the log, because the log overwrites them. Like replay,
it can be repeated until the journals are closed.

## The pages are the truth

Every page states its address and its owner, and a freed page is replaced by a marker. So the repair
does not have to trust a bitmap or a pointer: it scans the chunks of inodes and pages, and takes
each valid page that is not a marker as live. Allocation state is recomputed, a directory is the
entries of the buckets that name it, and a file is the extents of the leaves that name it. A lost
directory inode comes back in place from the owner fields of its pages.

The kind of a chunk is stated twice, and the header is trusted only if the summary confirms it. The
kinds of a mixed chunk's blocks are stated once, so there the check must have found no contradiction.
Any other chunk is read, and each block's content decides. Reading every mixed chunk would be simpler,
but on an aged volume that is all of it. The first version scanned only if both statements were lost or in
conflict, since a stale page would have turned a whole chunk of data into pages; now it takes one block.

A directory with any structural damage is rebuilt whole. Patching its tree would save about 20 s and
5 GiB for 20 million entries, at the cost of a second implementation of splits. Entries of lost
inodes are removed in place, since one lost chunk of inodes can touch 16,000 directories.

## Names from corrupt pages

A mail file in `lost+found` has lost its mailbox. An entry stores the keyed hash of its name, so a
name can be verified without the page's checksum, at any offset. Its inode address cannot, and a
wrong one would put another user's mail under that name. Such an entry is kept only if its inode
lacks a name for every entry that claims it. The content of a corrupt inode is likewise never left
under its old name.

## Damaged journals

Records carry their journal's id and checksums, so they can be found without the header. The
danger is the remainder of an older journal, or a skipped record: both can hold a block that was
overwritten later. Blocks of a damaged journal are therefore dropped if the inode at home has a later change of its
data that the journal may lack. The rule of a live replay, which stood here first, [lost data](bugs/311-repair-skips-blocks.md). Pages are protected by their versions.

Replay omits the pages that a chunk header declares obsolete, so a repair never uses it. It writes what
replay would, and then those omitted pages that are the newest use of their block, judged by the versions
of all pages that lie in it or map it as data (`excluded_updates.h`). If the header is lost and the block has
since been reused and freed again, nothing contradicts a stale inode, and a deleted file appears in
`lost+found`. Its journaled data still overwrites no newer file.

## The superblock

The volume id seeds every checksum and the hash key orders every directory, and neither can be
derived. Each slot's header block had seven unused sectors, so the copies needed no new layout. They
are never updated: the size follows from the region table and the features from the inodes. A copy
has a time, because the rings are not erased and can hold copies of an earlier volume.

## An image beside the wrong intent log

`cp` onto an existing image keeps its inode number and birth time, and an older copy has the same
first sector, so the block server replayed a newer log onto it.

| Option | Outcome |
| --- | --- |
| An extended attribute or the change time of the image | `cp` keeps the first, and every write changes the second. |
| Checksums of some sectors in the log's header | A power loss may leave uncommitted writes in those sectors, so a mismatch proves nothing. |
| A trailer after the exported bytes | It changes the image's size, and `dd conv=notrunc` keeps it. |
| A stamp in a sector that the volume does not use | Built. It costs one durable write for each checkpoint of the log. |

## Random damage

The first 3,000 seeds gave 17 failures, and in none did the repair fail or leave an error.

- Ten changed an attribute's name behind a valid checksum, which the test's reader did not expect.
  They showed a real bug: a file whose ACL had been renamed kept the mask as its group permission.
- Seven changed a chunk's kind or version floor behind a valid checksum, with its other statement
  destroyed or with open journals, whose replay believes the header. Files of that chunk were lost.
  The test at first zeroed such pages, on the wrong ground that nothing contradicts them: the content
  of the blocks does. It now leaves them.

Each seed also runs on a volume whose metadata lies in converted blocks. There, 49 of about 670 repairs
exceeded the redo log, which held the padding of every page. It now omits unchanged sectors. All 6,000 pass.
