# A quarantine for pages that replay cannot write

## Problem

One page [stopped a whole recovery](bugs/737-unreplayable-page-stops-recovery.md). Skipping it would serve an older page, and writing it could destroy a file that has since got its block.
The journal is the only copy of its changes, and the slot's next journal overwrites the ring. So the changes need another place, before any lock moves, on volumes that were made without one.

The replayer holds no lock and may have no journal, other nodes are running, and several replays can run at once.

## Where the changes go

Only the last option was built.

| Option | Outcome |
| --- | --- |
| Keep the ring, and retire the slot | No copy and no limit, but that node id cannot mount until a repair. With one node, or one chunk in all journals, the volume still stops |
| Give the slot's next journal a shorter ring | The copy overlaps the open journal, and mirrors, releases and the search for a lost header all assume one ring size |
| A free chunk | It needs the region's lock, which the dead node may hold |
| The dead node's reservation | It may be empty, corrupt, or in the corrupt chunk |
| The end of the slot's orphan table | 64 KiB to 1 MiB for each slot with no concurrency, but its high-water mark never falls, and an adopter's journal may hold its pages |
| The damaged block itself | Only for a delta without a base, and one page cannot hold all names of its history |
| **The end of the region table's room for growth** | Every volume has it, no workload touches it, and one compare-and-write of the superblock reserves it, limits `grow` and sets the feature bit |

A crash between the reservation and the entry's write leaves a gap. `grow` extends the device and then reads the capacity, while a replay lowers the capacity and then reads the device's size, so they never take the same sectors.

## How reads fail

A list of addresses in each node would have to arrive before the dead node's locks do, and every page read would consult it. Instead the page at home is invalid, which readers already answer with EIO. So no call pays anything.

Most such pages are invalid already. A valid, older one gets its checksum inverted by compare-and-write, after its entry is durable. That changes no file data, and no page that another node has just written.
A later replay would take an invalid page for a new one, and write an older image from its own journal. It therefore reads the quarantine after the pages, and adds that image to it.

A node that got the true page with the lock keeps using it, and may free it. Versions rise along that path, so a repair sees that the entry is obsolete.

One race remains, and needs a lost write: two replays at once, of which one has read the stale page before the other inverts it, and then writes its own older image. The volume then serves that image, as it does after any lost write that no journal notices. The repair still has the newer changes.

## What an entry holds

A hot bucket can have a thousand deltas in one journal, so the records are not copied. The deltas after the last gap are merged into one, which rebuilds the page if its base turns up, as from another journal.

Names are extracted instead. The deltas are applied to whatever the block holds, and after each the keyed hash finds the whole entries.
That is not enough for bug 601: its delta omits the bytes that equal a base which no longer exists, and mail names share most of their bytes. Those names were in the page that was split, which the same replay overwrites.
So the names come from all journaled pages of the directory, within the damaged page's hash range.

A repair offers each name to an inode that lacks one, newest first. The older rule for salvaged entries gives up when two names claim one link, which every rename within the page causes.

## Fewer pages need the header

After a loss of writes, replay needed the header for every page that was newer than the disk's. With 12 writers and all headers corrupt, 174 pages then took 153,088 bytes, and a 1 GiB volume had room for 151,040.
On a 16 GiB volume 56 pages fitted, and every delivered message gave EIO.

Most of those were buckets with a valid, older page at home. A free's tombstone is either in a journal or durably at home. So if the final image is no tombstone and the disk has an older page, that image has not been freed, and replay writes it and its data.
Only invalid pages and tombstones still need the header. Two such runs then quarantined about 100 pages in 32 KB, and 8 and 18% of the messages gave EIO. After the repair all were intact.

## Wrong guesses

- The damaged page's hash range seemed to hold for its own names too. In a zeroed page that range is empty, and the first version kept no name of it.
- Inverting a checksum seemed to keep the repair's view of the block. But the repair salvages names from invalid blocks, and would have taken those of the block's earlier directory. It now also tests the block with the checksum restored.
- An offline repair seemed to need no quarantine. It closes the journals before it commits its redo log, so a power loss between the two would lose the names. It now writes an entry first, if that fits.
