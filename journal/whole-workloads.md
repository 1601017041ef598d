# Tree commands, consumers and an aged volume

## Method

The machine was shared and heavily loaded, so every decision rests on counts from the nodes'
counters. *Receives* are the nodes' `recv` calls, which approximate the round trips that somebody
waits for. The scripts are in `bench/workloads`; `--disable` turns off `prefetch` and
`orphan_batching`.

## Tree commands

`tree-commands /usr/include/boost/spirit`: 1,178 entries on 3 nodes. For each entry:

| | FUSE requests | Receives before | Now | Without prefetch | Durable writes before | Now |
| --- | --- | --- | --- | --- | --- | --- |
| `cp -a` | 12.9 | 0.55 | 0.62 | 0.56 | 0.04 | 0.05 |
| `find` | 1.1 | 0.46 | 0.28 | 0.49 | 0 | 0 |
| `stat` of each entry | 2.9 | 2.03 | 0.63 | 2.03 | 0 | 0 |
| `grep -r` | 7.3 | 2.94 | 0.89 | 2.94 | 0 | 0 |
| `diff -r` | 15.0 | 1.84 | 0.52 | 1.84 | 0 | 0 |
| `rm -rf` | 4.5 | 7.30 | 3.43 | 5.51 | 0.66 | 0.02 |

The receives of `rm -rf` include those of the two other nodes, which must drop their references.

We expected `cp -a` to wait for the cluster. It does not: it is bound by FUSE requests, and so is
everything else once the round trips are gone. `diff -r` sends twice as many as `grep -r` because it
opens by path, and the kernel looks up every component again. That was the price of zero timeouts;
these counts predate the cached entries of `directory-entries.md`.

**Prefetch** (`fs/prefetcher.h`). Programs visit entries in the order of the listing, of names or of
inode numbers, so a window that follows the listing fails two of three. The unit is therefore the
bucket, which needs no order and no copy of the listing. Two corrections came from counts:

- Fetching all entries on any miss tripled the lock requests of `find` (0.19 to 0.57), which looks
  up only directories. A miss now fetches entries of its own type.
- The benchmark's verifier lists a mailbox and then opens a few of its files from each node. It
  caused 0.74 file reads for each message, of which 0.03 were used. Fetches now spend a credit that
  hits earn.

Buckets do not help in a directory that exceeds the lock cache and is visited by inode number, as
`find`, `grep -r` and `rm` do above 10,000 entries. The node therefore keeps the inode numbers of the
last listing of 4,096 to 131,072 files, and follows a rising sequence in them. Receives for each entry
of one directory of 40,000 files:

| | `stat` | `grep -r` | `diff -r` | `rm -rf` |
| --- | --- | --- | --- | --- |
| By bucket | 1.93 | 2.72 | 2.24 | 1.59 |
| Also by inode number | 0.11 | 0.24 | 0.37 | 0.47 |

A larger directory is prefetched only in the order of its listing.

**Returning a lock starts a commit.** A directory that another node wrote last is returned after each
of the next eight changes. After a rename that is free. After an unlink it forced a commit, and the
next unlink waited for it: 0.6 durable writes for each entry of `rm -rf`. Such a root page is now
returned when its record has become durable anyway, and a bucket when the records in flight have.

## Consumers

16 nodes, 3,000 Zipf mailboxes, mixed sizes, one consumer on each node. For each message:

| | Durable writes | Region transactions | Block requests |
| --- | --- | --- | --- |
| 1,500/s, delivery alone | 2.02 | 0.02 | 6.0, with the verifier's reads |
| 1,500/s, consumed, before these changes | 4.03 | 0.52 | 14.0 |
| 1,000/s, consumed, without orphan batching | 3.45 | 0.65 | 13.1 |
| The same with a sweep after 50 ms without a new orphan | 2.52 | 0.29 | 11.3 |
| The same with a sweep after 200 ms (chosen) | 2.52 | 0.19 | 10.7 |

**Orphan batching.** Freeing an inode returned its lock at once, which forced a commit. A consumer's
frees also fall in the regions of all producers, and the free queue holds only about 80 messages, so
nearly every second message took a region's lock. The orphan table is much larger, so orphans now
wait there for up to 3 s and are freed in address order, and their locks leave with the drain.

Reusing freed units from the node's own queue was the first idea, and was not built. It does nothing
for a node that only consumes. It would also fill the reservation page, which every delivery
journals, with up to 3 KiB of single-block runs.

**Handing a file over.** A consumer's first lookup revoked the producer's inode lock and waited for two
home writes, while its kernel held the directory's mutex against that mount's own renames. A node
whose new files are being revoked now returns eight of nine with the rename
(`fs/consumption_predictor.h`). With 8 nodes and 400 messages a second into one directory,
revocations fell from 3.7 to 2.8 for each message, and receives from 24.7 to 23.2. It gains nothing
once consumers are more than 200 ms behind, as they are in a closed loop, and costs nothing without them.
That last claim was wrong with racing renames: each race revokes a file, and so 2% of races returned 15% of all
files early. A revocation now counts only if at most four files have kept their locks since the last. In T1's
layout, dirty handoffs fell from 1.42 to 1.20 for each delivery, as without races; the rate's change is within the noise.

**Tried and dropped:** asking for the root page exclusively at `opendir`, to save the consumer's
upgrade at its unlink. Several consumers list one mailbox, so lock requests rose from 12.4 to 16.6
for each message and revocations from 3.6 to 7.6.

What remains is the consumer's own calls. It sends about 28 FUSE requests for each message, more than
the delivery, and 18 of them looked up directories of a path before those were cached. Its `getdents`, its first lookup and its
unlink each hold the kernel's mutex of `new/`, which a rename holds through its flush. In a closed loop
one consumer therefore falls behind four producers of the same mount.

## 100,000 mailboxes

64 nodes, mixed sizes, closed loop, 4 consumers on each mount, which keep up. Counts are for each
message, sampled during the load. `hot-directories.md` says why the preparation never finished.

| | Page reads | Block requests | Waits for a root in file lookups | Upgrades at unlink | Receives | Deliveries/s |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 3.03 | 15.3 | 1.67 | 0.58 | 25.2 | 6,574 |
| Now | 0.49 | 13.0 | 0.81 | below 0.05 | 22.1 | 6,147 and 6,491 |

- **Lock servers keep the small pages of evicted directories**, so a grant brings the page. Reading
  in parallel with the request would be unsafe: a holder may write the page in between.
- **The lookup of `new` requests its root page**, before the kernel takes the rename mutex. The node
  learns such names because they recur. A lookup of one no longer takes the parent exclusively.
- **Orphan sweeps start at a random address.** All nodes swept upwards at once, and long waits for a
  region averaged 340 ms. No gain in the rate was measurable.

Without consumers the rate rose from about 10,200 to 11,023. With them it did not, and that was the
wrong guess: round trips are not the limit here. A message costs 3.7 ms of CPU time (2.1 in nodes, 0.8
in the generator, 0.5 in the block server, 0.4 in lock servers), which allows 8,600 a second. The three
lock servers are nearly saturated, and at real-time priority they keep the nodes that are bound to
their CPUs in the run queue for up to 550 ms. Every revocation that such a node owes waits as long.
With 8 lock servers those waits were rare and p99 fell from 369 to 188 ms, at 5,613 a second.

A larger `max_cached_locks` was not tried. It needs a limit in bytes, because a bucket holds 4 KiB,
and a node takes 15 s at this rate to fill the present cache.

## Other styles of delivery

`delivery-styles 8 5000 --rate 600 --duration 5`, for each delivery, with the verifier's work:

| | FUSE requests | Lock requests | Block requests | Durable writes |
| --- | --- | --- | --- | --- |
| Rename | 21 | 4.9 | 5.6 | 2.03 |
| With directory fsync | 26 | 4.9 | 5.5 | 2.02 |
| Link and unlink, shared `tmp/` | 26 | 5.1 | 6.6 | 3.02 |
| Link, unlink and directory fsync, mailboxes | 44 | 13.9 | 11.6 | 2.01 |
| Cold mailboxes | 31 | 14.8 | 13.6 | 2.03 |

A cold mailbox is three directories of two pages each, and each page is a lock and a read that depend
on the previous one. The third durable write of a link delivery is that of the returned bucket, which
no caller waits for; at 75 deliveries a second a node has no other record to put it in.

## An aged volume

`aged-volume 8 2G --rate 600 --duration 8` leaves a volume 89% full, with all free space in holes of
one message. Deliveries keep their rate, at 2.7 durable writes and 16 block requests instead of 2.6
and 13. Two cliffs were in the refill of a reservation:

- It took one chunk for each transaction and commit, which is a few blocks. Taking up to eight
  halved the waits for a refill (0.020 to 0.009 for each message), and a 64 MiB file took 0.8 s
  instead of 2.6 s.
- With no chunk an eighth free, each exhausted region caused a read of the whole region table, 5.7 MB
  at 20 TB. This was found by reading the code and is not measured. That search now ends after 1,024
  regions, and the whole table is read at most at 50 KiB/s.
