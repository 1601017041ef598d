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

## A fence during the scan

A fenced node loses the lock, and entries that the reader has cannot be taken back.

| Option | Result |
| --- | --- |
| Compare the rename counts of the buckets already read, and fail if they differ | The first design. Never wrong, but gives EIO. The pages still keep the count |
| Give the reader nothing until the scan ends | Exact, but the first entry of 2 million takes about a second |
| Stream everything, scan again, and omit new names of the inodes whose old name has gone | Wrong for hard links: if `a` was listed and then unlinked, its other name `b` looks like a rename of `a`, and is lost |
| Stream only entries that are seen to be the sole name of their inode (chosen) | Exact. Each costs a lock and an inode, so there are at most 4,096, fetched on the reader's demand |

The price is that the reader of a huge directory works after the scan and not beside it, and that a
hard link among the first entries makes it wait for the scan. The reconciliation is by name. If an
unlisted file has taken a listed name, that name stands for it, with the `d_ino` of its predecessor,
and the predecessor is listed under its new name. Applying that to every changed name would show
three names for two files after the chain `a` to `c`, `b` to `a`, so the filter follows chains.

## Reading the buckets

The first scan locked the buckets of one index page shared, waited for the slowest, and went on. It
now keeps 512 buckets and 4 index pages in flight.

**Snapshots.** A shared lock costs a request, a grant and a release, and a writer that arrives
between them waits for the lister, which also counts as contention and splits the bucket further.
A snapshot query leaves no hold. With 16 nodes that deliver 1,000 messages a second into one
directory and consume them (`DISABLE=snapshot_listing bench/workloads/consumers 16 3000 --rate 1000
--duration 8`), for each message:

| | Revocations | Receive calls of the nodes |
| --- | --- | --- |
| Shared locks | 12.3 | 24.4 |
| Snapshots | 3.9 | 18.3 |

For an idle directory of 200,000 entries the two are equal within the noise of a loaded machine
(0.27 and 0.33 s).

**Empty buckets.** Snapshots alone made a second cliff worse, because a consumer that is no longer
delayed lists more often. After a peak has split a nearly empty directory, each message costs a pass
over all its buckets. 16 nodes, 400 messages a second after 6 s of closed-loop load:

| | Lock messages for each message | Node CPU for each message | p99 of a delivery |
| --- | --- | --- | --- |
| Snapshots; a quiet bucket merges with all its empty neighbors | 690 to 1,670 | 5.3 to 7.9 ms | 340 to 780 ms |
| Only quiet buckets merge, after 2 s | 1,950 to 2,230 | 7.4 to 8.2 ms | 75 to 88 ms |
| Only quiet buckets merge, after 10 s; length queries (chosen) | 68 to 77 | 3.7 to 3.9 ms | 69 to 158 ms |

These ran on a machine with a load average above 80, so only the counts are exact. The wrong guess
was that merging sooner would do: a merge needs the index page that every lister holds, and the
cluster made fewer than 160 a second. Merging busy neighbors too undid the splits that writers still
needed. A length query asks each shard, in one message, how long the value blocks of the buckets
are. With the index locked, the length of an empty bucket proves that its range is empty. One
listing in 10 s still reads every bucket, to find those that can merge.

**One merger.** With 64 nodes, every lister merged the same quiet buckets, and queued for their index
with the root held: 4,945 merges in one run, and 1,770 s of long waits for index pages. Now only the
directory's last writer merges, or anyone after 10 s without a change, and in a shared period only
buckets that have been quiet for a minute. The next run had 484 merges and 113 s.

## Consumers that list without pause

The kernel holds the directory's mutex through `getdents`, so a scan blocks its mount's renames. With
4 consumers on each of 64 mounts, one directory was listed up to 0.8 times for each message, and half
of the CPU time was idle. Scanning at `opendir`, where the kernel holds nothing, would miss changes
made before the first `readdir`. The node instead *waits* there, for 8 times its last scan.

| Longest delay (single runs, closed loop, mixed sizes) | Deliveries/s, all consumed | Length queries for each |
| --- | --- | --- |
| None (`--disable listing_pacing`) | 2,863 | 47 |
| 100 ms | 4,724 | 17 |
| 400 ms (chosen) | 5,896 | 4.6 |

The price is that a message can wait that much longer for a consumer. Each is still read about 110
times as a snapshot, because every consumer lists the whole backlog. Sharing one scan among a node's
concurrent listings was not tried.

## Two million entries

Half of the time is the scan and half the reading, one after the other. The node's profile is flat.
Times are of a bare `readdir` loop on 64 nodes; `ls -f` adds about 0.7 s of its own.

| Each row adds to the one above | FUSE requests | Idle, s | `ls -f`, idle | At 6,000 deliveries/s |
| --- | --- | --- | --- | --- |
| Before (4 nodes) | 5,874 | 1.1 to 1.4 | 2.07 | |
| Read the next batch from the spool during the reply; pause the scan for the first 16 entries | 5,874 | 1.2 to 1.4 | 2.05 | 2.1 to 2.5 |
| `st_blksize` of 256 KiB, by which glibc sizes its buffer; close the spool on another thread | 1,031 | 0.8 to 1.0 | 1.62 | 1.9 to 2.3 |

The second row gained nothing measurable by itself. The first entry takes 3 to 8 ms. It took 35 ms
just after another node's listing. We blamed the scan's own traffic, but it went away with the last
row: that node's event loop had been freeing its 128 MB spool instead of answering a revocation.

## The listing mount's own deliveries

The writers kept their rate during a listing, so we had called them unaffected. Their p99.9 said otherwise.
The reader used up its 4,096 early entries, and its next `getdents` then waited for the rest of the scan, with
the kernel's mutex of `new/` held. 64 nodes at 8,000 deliveries a second, three listings of 2 million entries
by a bare `getdents` loop in each run:

| Each row adds to the one above (single runs) | Longest `getdents`, ms | p99, ms | Longest delivery, ms | Listing, s |
| --- | --- | --- | --- | --- |
| Before | 482 to 516 | 180 | 863 | 1.9 to 2.0 |
| The early entries are given one each millisecond | 34 to 35 | 236 | 902 | 2.0 to 2.3 |
| The scan lets the event loop poll after 256 entries | 8 to 17 | 19 | 397 | 1.6 to 2.6 |

The first change alone ended the stall and gained nothing, which was the surprise. The scan decoded over a
hundred buckets in each iteration of the event loop, and a delivery needs about 18 iterations. The mount
still makes fewer than its 125 deliveries a second while it lists, because each rename alternates with a
`getdents`. The rest of the longest delivery is that queue.

Streaming every entry would overlap the scan with the reader, and save up to 0.9 s. Telling a rename from a
removed hard link after a fence would then need a flag in each entry, which existing volumes lack.
