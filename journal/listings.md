# Listings that show one name of a rename

## Problem

A pass over a directory reads buckets in hash order. A rename within the directory can move an entry
from ahead of the scan to behind it, or the reverse, and the pass then shows neither name or both.
Maildir readers lose messages to the first case. Renames *between* directories, which is what a
delivery is, have no such hazard and must not be slowed.

## Options

| Option | Why not |
| --- | --- |
| Hold every bucket until the pass ends | Stops all writers for as long as the reader takes |
| Keep the old name as a tombstone with a scan epoch | Starting a scan must advance an epoch that all renamers see, which is a flush. Tombstones can be dropped only when the oldest scan on any node is known, and a reader may keep a directory open for hours |
| Tombstones with page versions, and no epoch | Needs no coordination, but chains of renames need the whole history, and a slow reader outlives any fixed retention |
| Renamers send each rename to the open scans | A new message path between nodes, with its own recovery |
| A listing lock, and a scan that runs ahead of its reader (chosen) | Renames within that directory wait for the scan |

## The listing lock

Scans hold it in one shared mode and renames within the directory in another, so each kind runs in
parallel with itself and nothing else takes the lock. A directory of one page needs no lock, since
one read is atomic. The scan copies entries to a spool at full speed, into a temporary file beyond
1 MiB, so the wait is the time of the scan and does not depend on the reader.

A node that is fenced during a scan loses the lock. If the reader has received nothing, which holds
for the first 4,096 entries, the scan starts again. Otherwise it reads the buckets that it had
passed and compares the sum of their rename counts. If a rename has touched them, the pass fails
with EIO, because entries that the reader already has cannot be taken back.
