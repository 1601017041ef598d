# Journal write-back, replay and fsck

## Problem

The journal shares one connection with its own home writes, must never wait for a lock, and must
tolerate the cancellation of any caller. Replay must be quick for one journal and must not need
2 GiB for 64. `recovery.md` has the rules; this entry has the implementation choices. Options
without numbers were rejected by reasoning and not built. The numbers come from `journal_benchmark`
and `fsck_benchmark` on a shared machine, where runs of one binary differed by up to a factor of 2.

## Journal

**Write-back is scheduled by owner, not by address.** Ordering by address needs a dependency from
each inode to its data. Instead a batch takes all durable updates of an owner, writes data and then
pages, and an owner is in one batch at a time. The cost is that a revocation can wait for the
background batch that holds its owner, which is why a batch is limited to 64 updates.

**An update replaces an older one only when it is durable.** With one dirty image for each page, a
page that changes in every record would never have a durable image to write, and would stop every
checkpoint.

**The open record is sealed when it can be written, not when it is requested.** While 16 records are
in flight or the ring is full, transactions keep joining it, and repeated pages are written once.
An append of a delivery's inode, block and two buckets takes 4 to 5 us.

**Damage is distinguished from the end of the log.** Records complete out of order, so a valid
record after an invalid one proves nothing. Each therefore states the durable sequence. Searching
the whole ring for such a record would read 2 GiB for 64 nearly empty journals; the search instead
ends 2 MiB after the last header that it finds.

## Replay

**Two passes.** Keeping every image takes memory equal to the journals: 450 MiB in the benchmark, and
2 GiB at worst. The first pass keeps a summary of each page and block, and the second reads again
from the first selected record. The peak is 180 MiB, block server included. The cost is a third of
the traffic when nothing is at home.

| Step | One journal, 7 MiB, written back | One, 31 MiB, nothing at home | 64 of 7 MiB, nothing at home |
| --- | --- | --- | --- |
| Read the records | 35 ms | 76 ms | 1.2 s |
| Read the home pages | 27 ms | 88 ms | 4.9 s |
| Read again, write, flush | 31 ms | 175 ms | 2.2 s |

The goals were 0.2 s for a full ring and 2 s for 64 journals, and the two worst cases miss them. The
last moves about 1.6 GB over one TLS connection. We expected its writes to dominate, but the reads
of home pages did: the server's kernel zeroed up to 8 MiB of read-ahead for each hole in the image.
With `POSIX_FADV_RANDOM` on the image that step took 0.8 and 1.2 s, against 1.9 and 4.9 s without.
The block server now sets it; fsck opens the image read-only and keeps read-ahead. Its cost for one
cold sequential reader (fio on an image file, two runs on a loaded machine) was unclear: 699 and
734 MiB/s against 571 and 1,603 with 1 MiB reads, and 527 and 570 against 275 and 452 with 128 KiB.

**Each node trims its own journal first.** After a restart of the block server, the replayer and the
server's thread each spent about 3 s of CPU time on 64 busy journals, so more connections would not
help. But nearly all updates are at home, and a node can verify that alone: it compares page versions
and block checksums, flushes, and moves its journal's start as a checkpoint would. That needs no rule
between journals, and a trim that fails costs only time. The trims share the full replay's slot, whose
fence ends a late one. Replaying in parallel was rejected: it needs three barriers (headers, pages,
data) and a compare-and-write for each page.

| Load average 50 to 120 on 32 cores | Without the trim | With it |
| --- | --- | --- |
| 64 journals of 7 MiB, 85% at home (`journal_benchmark`, two runs) | 2.3 and 4.4 s | 0.5 + 1.0 and 1.5 + 1.2 s |
| 64 real nodes under load (`bench/block-server-restart`), 2 MiB read-ahead | 1.3 and 1.4 s | 0.5 + 1.2 and 0.6 + 1.3 s |
| The same, with a read-ahead that starts at 128 KiB | not measured | 0.6 + 0.6 and 0.4 + 0.4 s |

The second row was a surprise: the trim gained nothing, because a nearly empty journal still cost
6 MiB of reads. Skipping intact blocks, without the trim, gained about 10%. With nothing at home the
time is still about 4 s. What remains is mostly the search of 2 MiB beyond each journal's end.

**Closing journals one by one is safe.** No journal is closed until the writes of all are flushed.
A repetition with some journals closed finds the final image of each page on the disk. An image
that was skipped because of its chunk is skipped again, since the deciding header is on the disk
too and all images of that address in other journals are older. Data is written again, but one
epoch's data is all in one journal, so the bytes are the same. The crash test interrupts replay
after a random number of writes, with and without a power loss.

**A chunk header that is valid nowhere is an error.** The rule in `recovery.md` would skip the
chunk's pages, and so silently drop acknowledged changes. In consequence, a chunk header must never
be discarded once it has been written.

## fsck

It streams the inode chunks first and keeps 12 bytes for each inode, so a name costs a memory access
and not a read. That access was the largest item in the profile: 4,400 samples for 3 million files.
Prefetching a bucket's inodes reduced it to at most 3,200 of a total of about 12,000; the elapsed
time varied too much to show the gain.
