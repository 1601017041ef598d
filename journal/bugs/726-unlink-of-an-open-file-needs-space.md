# 726: the unlink of an open file needed space

**Found by** a review of the remainders of [40](40-open-files-fill-the-orphan-table.md) and [23](23-open-file-of-an-absent-node.md), which had been closed as limits. ext4 has neither.

**Symptom.** On a volume that root had filled completely, a node with thousands of open, unlinked files got ENOSPC for the unlink of another, after 10 leases.

**Cause.** Each orphan takes an entry of its node's table. The table grows by sectors of free space.

**Options.**

| Design | Verdict |
| --- | --- |
| Keep further orphans only in memory | [Built earlier](40-open-files-fill-the-orphan-table.md). A crash leaks them |
| A reserve that root cannot use either | Not built. Reserves are enforced by each node's estimate, so concurrent writers can take a small one |
| A list through the inodes, as in ext4 | Not built. Freeing an orphan in the middle changes its predecessor, under a second inode lock |
| A stack through the inodes | Chosen |

**Fix.** Once an attempt to grow the table has failed, an orphan without an entry is pushed onto a stack: its inode names the previous top, and the free queue page names it. No link ever changes, so
the loader follows them without locks. Each transaction that frees an entry or adds a page moves the top into the table. A linked orphan that is closed loses its blocks at once, which lets the table
grow. Only its sector waits for the move. A repair links the orphans for which it cannot allocate overflow pages.

A table that is merely full still makes callers wait, because that limits the backlog of a mass removal.

**Test.** `FullOrphanTableTest.OpenUnlinkedFilesPreventNoUnlinkOfAnOpenFile` was the expected failure. `LinkedOrphanTest` covers concurrent unlinks, a rejoin, a power loss, adoption and the repair.
Two set-ups that filled the table until an unlink failed now require all unlinks to succeed.

**Cost.** The first linked orphan sets the feature bit 0x200, after which 502501e2 refuses the volume. A node that joins reads the linked inodes one at a time.

**What remains.** While another node is paused and still connected, removals of older files free nothing, because it may have them open and cannot be asked. Each took memory, so they failed after about 240,000, until [950](950-kept-orphans-fill-the-table.md).
