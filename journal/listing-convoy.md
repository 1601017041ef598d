# A large listing stalled every mailbox of its mount

## Problem

The first READDIR waited for the whole scan, under the directory's lock. A rename into that directory then waited while it held the mount's rename mutex.
One process listed 200,000 entries repeatedly while another delivered into them, and an unrelated mailbox fell from 232 to 7 deliveries a second.

## Options

| Option | Result |
| --- | --- |
| Scan in OPENDIR | POSIX allows it, but it loses mail for pollers. Dovecot calls `opendir`, then `fstat`, and lists again only once that mtime has changed. A message that arrives during the scan would be in the mtime and not in the listing |
| Scan in OPENDIR, and read the changed buckets again in READDIR | At 40,000 deliveries a second, most of 30,000 buckets change during one scan, so nothing is gained |
| Return entries while the scan runs | After a fence the scan starts again, and a rename within the directory may have crossed its position. With hard links, the entries already returned do not tell whether a name is new |
| Hold the renames into the directory before they take the kernel's locks | **Chosen,** after the next one had failed. It changes no result. The mount's deliveries into that directory still wait |
| Scan in the GETATTR that follows OPENDIR | Built, and reverted: it gave [stale listings](bugs/300-rewound-listing-is-stale.md) |

The first three were rejected on paper.

## Design

A rename checks search permission on each parent during its path walk, before it takes any lock. While a scan runs, the node holds that GETATTR if the caller's kernel stack shows
`link_path_walk` and a rename (`names/listing_barrier.h`). A rename that is already queued for the mutex sends no further request first. So `opendir` closes the barrier
and then waits a quarter of the last scan's duration, at most 50 ms, for those to end.

Only a directory whose last scan took 20 ms, and that was the parent of a rename within 5 s, gets a barrier. The request does not show whether the directory is the parent or an
ancestor, so a barrier at a domain's directory would stop the deliveries to all its mailboxes.

| Deliveries a second, in two alternating runs on a loaded machine | Without | With |
| --- | --- | --- |
| Unrelated mailbox | 11; 13 | 496; 265 |
| The same if another node delivers into the listed directory | 408; 292 | 346; 255 |
| Into the listed directory, which is listed without pause | 10; 12 | 9; 7 |

A first scan has no duration yet. If its directory was a recent parent, `opendir` reads the attributes, and assumes 60 ms for one with index pages.

A stall remains for a scan without `opendir`, and a rename that is queued for longer than that wait.
Writers into the listed directory on the same mount still wait for each scan. `LargeListingTest.RenameIntoAScannedDirectoryBlocksNoOtherRename` fails without the barrier.

## The listing mount's own writers

They wait for as long as the first READDIR holds the directory's lock, which is the scan and the copy for a restart. That copy and each reply decoded every entry
into a string, and a reply decoded 2.5 times as many as it sent. The entries now stay packed. The node's CPU seconds for 1 million entries, in the last two of three
listings on a loaded machine, were 0.31 and 0.33 before and 0.24 and 0.31 after for the first READDIR, and 0.12 and 0.13 before and 0.03 and 0.05 after for all others.

`bench/workloads/listing 8 500000`, one run on a loaded machine: an idle listing took 0.33 to 0.47 s, and one during 6,600 deliveries a second 1.0 to 2.0 s, of which the first
READDIR took 0.6 to 0.8 s. With 2 s between listings, the listing mount made 69% of the deliveries of another node's, and its node's second mount 97%.

The spool beyond 16 MiB is a temporary file, and the event loop waited for its writer thread after every 32 KiB. It now does so after 512 KiB. For 700,000 entries on a loaded machine, in 12 listings each
of three alternating runs, the first READDIR took 0.54 s (0.49 to 0.59) before and 0.39 s (0.35 to 0.43) after, and the whole listing 0.83 and 0.69 s. The guess had been a far larger gain on a busy CPU,
but beside two endless loops both took 0.6 to 0.8 s. One `pwrite` for adjacent slots gained nothing. That is 1 s for each million entries with no other load on the cluster, so **2 million in 2 s leaves nothing for a load.**
The profile is flat: decoding and sorting buckets 10%, the two copies in files 19%, their removal 5%.

No way to end that wait was found:

| Option | Why not |
| --- | --- |
| Return early from READDIR | A reply without an entry ends the stream, and the kernel refuses the error codes that restart a call. glibc 2.37 no longer skips an entry with inode number 0 |
| Give the writers another kernel inode of the directory | The kernel then unhashes the old dentry, which detaches mounts below it and breaks `getcwd` |
| Scan in OPENDIR, and apply the events of a watch in READDIR | Events have no inode number and no order between nodes. With both it would be exact, at the cost of a message from each writer; not built |
| Return a few entries each millisecond during the scan | [8ce94b6 did](listings.md#the-listing-mounts-own-deliveries). It needs each early entry's link count, and a reconciliation after a fence or a restart |

## The reverted design

glibc's `opendir` ends with an `fstat`, which holds no kernel lock. For a directory with index pages, the node reads the attributes, scans, and only then replies
with those attributes. A second `fstat`, such as Dovecot's, scans again if the change time has moved. So the listing is never older than a time that its reader has seen.

The first READDIR uses that pass if the change time is still the same, which is exact. If the directory changed during the scan, it also uses the pass for 0.1 s.
Only then does the pass begin at `opendir` and not at the first `readdir`. A third GETATTR by the thread, or a permission check of a busy directory, discards the pass,
so a program sees its own change. An `open` of the directory without `O_NONBLOCK`, as for `fsync`, starts no scan.

The wrong guess was that POSIX permits this. It does after `opendir`, but a `rewinddir` before the first `readdir` is invisible to the node. No pass may begin before its first READDIR.

One run on a loaded machine, in deliveries a second of the unrelated mailbox: 433 without a listing, 255 while another node delivers into the listed directory, and 232 while the same mount does.
