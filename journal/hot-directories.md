# Moving a hot directory's locks

## Problem

With one lock for a directory and a flush for each handoff, all nodes together make about one change
for each flush time. Five techniques avoid that. `cluster up --disable NAME` turns each off.

| Technique | What it does |
| --- | --- |
| `contention_split` | Splits a bucket 16 ways when writers wait for it, even if it is empty |
| `flushless_handoff` | A lock leaves after a plain home write, because the journal has the page |
| `value_block` | The grant carries the page |
| `prompt_return` | A bucket that several nodes write is returned after each change |
| `exclusive_grant` | A lookup gets the exclusive mode if nobody else holds the lock |

## What each gains alone

64 nodes, one `tmp/` and one `new/`, 1 ms flush latency, closed loop.

| Turned off | Deliveries/s in three rounds of `bench/targets hot` |
| --- | --- |
| Nothing | 11,337; 11,432; 9,936 |
| `contention_split` | 1,866; 1,016; 903 |
| `exclusive_grant` | 8,898; 8,596; 8,053 |
| `prompt_return` | 9,609; 5,956; 7,289 |
| `value_block` | 9,980; 8,328; 7,685 |
| `flushless_handoff` | 10,994; 7,890; 8,753 |

Other work shared the machine for part of the time, so only the first factor is precise. Splitting on
contention is worth a factor of ten: without it, an almost empty `tmp/` is one page, and the cluster
runs at one change for each flush time. Each of the others is worth roughly a quarter. With all five
off, an earlier commit made 430 to 450 a second.

## The first seconds of a shared directory

On separate machines, 64 nodes that began to write a new directory needed half a minute to reach
3,000 a second. `build/simulate-deliveries` reproduces that in a second of CPU time. A turn of 64
nodes at one lock takes 0.7 s there, and the split queued again for each page that it allocated and
for its upgrade of the root. Each row below adds to the one above; the patches are in
`experiments/contention_split`.

| Variant | Deliveries in seconds 1 to 10, round trip 3 ms | In second 1, round trip 0.2 ms |
| --- | --- | --- |
| 8 ways | 6 2 3 27 17 59 287 31 482 198 | 5,069 |
| Claim the pages before any lock | 6 4 20 51 105 277 568 197 1330 366 | 6,207 |
| Lock the root exclusively at once | 6 2 24 59 137 228 16 737 602 1337 | 6,456 |
| Return the new locks | 6 2 32 121 582 466 755 1460 2256 1439 | 9,033 |
| **16 ways, 8 index pages, and a waiting node counts as contention** | 6 2 87 1343 858 1431 2532 3032 2784 3799 | 12,110 |
| 32 ways, 16 index pages, bucket locked exclusively at once | 6 9 202 758 3489 3988 4006 3745 4120 4075 | 17,666 |

32 ways ramps faster, but every mildly contended mailbox would get 32 pages, and it is at the limit
of 32 runs of pages that one transaction can claim. We found that limit by exceeding it: with 64
ways and a claim for each page, the split waited for room that its own claims occupied, and the
cluster stopped. The split still waited a whole turn at each level.

## Concurrent renames on a slow network

The write windows named below have since been replaced by shared periods (`directory-times.md`).

With 8 mounts on each of 64 nodes and a 3 ms round trip, all of those stayed below 100 a second for
eight seconds, and 16 mounts never recovered. Every cause was one pattern: many nodes see the same
reason to change a page that all writers hold, and each waits for something else while it has its
turn. `simulate-deliveries --mounts-per-node 8`, seed 1; each row adds to the one above.

| Variant | Deliveries in seconds 1 to 6 |
| --- | --- |
| Before | 25 0 7 0 0 1 |
| Renew windows in the background; leave the root's queue once a window is open; split the root before its queue, into as many buckets as the queue suggests | 459 25 83 184 3375 65 |
| One node at a time asks for a shared root exclusively, for any reason | 459 505 4395 5641 6769 1944 |
| A full index below a shared root adds a level; a split reads no bucket before it needs it | 447 600 5617 13738 23273 26658 |
| Waiting lookups count as writers | 1218 8439 18166 24966 26183 26372 |
| Now, with the fixes below and the rename predictor | 520 8902 25217 26879 28313 |

| Now, against before | Seconds 1 to 5 | Before |
| --- | --- | --- |
| 16 mounts, 3 ms | 19 1021 10729 37918 33645 | 33 0 0 31 0, and 109 in second 25 |
| 1 mount, 3 ms | 871 2115 3294 4251 5128 | 6 2 87 1343 858 |
| 1 mount, 0.2 ms, second 1 | 31,547 | 12,110 |

The new splits with the old window code gave 25 0 0 0 0 38, so neither half suffices.

- **The grant states the length of the queue.** Counting waits cannot tell two nodes that alternate
  from 64. Eight or more waiting nodes get an index page each, up to 32, with 16 buckets below. The
  claim of those pages may come back short, and the tree is then smaller, so the limit of 32 runs
  cannot stop it. The 16-way split asserts that limit.
- **The split inherits the root's lock** from the change that asked for it. It then waits for pages
  against the lock order, so it drops the lock after 200 ms.
- **The upgrade lock** covers nothing. Its holder reads the root shared and usually finds its work
  done. The first version restarted as any transaction does, and so took the other directory's root
  exclusively again before it could leave: 20 turns a second, and renames that waited for 5 s.
- **16 changes in one turn cancelled one wait**, so the root filled up and split in two instead.
  A root that is a quarter full now splits at its first wait behind a long queue.
- **Faster splitting reached the limit of 4,096 buckets on 8 nodes**, which left 16 MiB in an empty
  `tmp/` and failed the test that space returns. The limit is now 384 for each node, up to 4,096;
  256 cost 8 nodes throughput on a 2 ms network.

## The longest delivery at a start

With a round trip of 2 ms, one turn of 64 nodes at a lock takes 128 ms even if each returns it at once. A
trace of the lock server's grants showed that the slowest deliveries waited for three or more such turns,
in nearly all of which a node did nothing.

| Cause | Change |
| --- | --- |
| A node got the root, found that it had reserved no inode, and queued again. An idle node returns its inodes after 3 s | A creation without an inode reads its bucket shared, and waits for the inode first |
| Once a window had opened, each queued node still took its turn, to find that out | The opener dismisses the queue with the absorption of `one-name.md`, under the key `kRetryKey` |
| A directory that one node had split in two got no wide split, and each further level cost a turn | The opener of a window, or a writer behind four others at a wide bucket, splits all wide buckets below the root in two levels |
| Each of 512 buckets split by itself, and every split sent every node to the index again | A bucket splits together with its siblings |
| A queue of 8 is impossible on 8 nodes | Three quarters of the nodes count as a long queue |

`simulate-deliveries --round-trip 2000 --request 50`, seed 1: deliveries in the first second, and the longest in
ms. The first row also lacks the fix of the deferred returns in `separate-machines.md`.

| Variant | 64 nodes | 64 nodes, `--prefill 100` | 32 nodes after `--idle 5` |
| --- | --- | --- | --- |
| Before | 1,567; 584 | 246; 2,512 in second 3 | 1,821; 573 |
| Now | 5,408; 200 | 5,147; 213 | 4,210; 144 |
| Without the early inode | 4,245; 316 | 4,173; 363 | 2,909; 459 |
| Without the dismissal | 3,684; 357 | 2,896; 475 | 3,844; 259 |
| Without the wide split | The same as now | 795; 976 | The same as now |
| Without the siblings | 3,418; 255 | 3,435; 206 | 2,946; 149 |

Tried and not kept:

- Splitting only the siblings that no node was using at that moment: 4,840 against 5,166, and no shorter tail.
- Two or four index pages for each queued writer: up to a third more in the first second on 8 nodes, nothing on
  64, and as many more pages in every contended mailbox. Without the siblings, four made the following seconds slower.
- Splitting a root at the first wait after a recent change: no gain that we could tell from the seed's.

`WaitsSpreadOverManyBucketsSplitThem` passed with 2,471 against 2,460 because its seconds 6 and 7 lay in the ramp:
8 nodes began with 16 buckets and split one at a time, and the rate rose until second 11. It now levels off in
second 4, and those two seconds have about 2,900, with the fix of the deferred returns.

**Open.** Eight mounts on each node still have a longest delivery of about 400 ms. A node's turn at a root of
one page probably lasts until each of its renames has fetched its other bucket.

## Many subdirectories

Each mkdir needed the parent's root exclusively for `subdirectory_count`, and every path through the
parent needs it shared. 5,000 mailboxes took 32 s from 8 nodes, and 100,000 never finished. A count
in each bucket would be exact, but stat would read every bucket. Instead, a directory with more than
256 subdirectories stops counting when several nodes add them, and reports one link, which `find`
and `fts` take as unknown. 5,000 mailboxes now take 2 s, and 100,000 take 8 s from 64 nodes.

## What went wrong on the way

**Splits below the root.** Every writer holds the root page shared, so each split of a bucket
directly below it revoked all 64 nodes. A shared directory now moves its buckets under index pages,
which are only hints, once the root has four children.

**Contention went unnoticed under overload.** A wait counted only if the bucket had changed within
20 ms, and under load a delivery took longer than that. The limit is now 100 ms, or 1 s
while another node is waiting.

**One name, 19 renames a second.** The replaced inode is out of lock order half of the time. The
restart released the bucket too, so the rename queued again behind 63 nodes and then found another
inode there. Keeping the locks below the missing one gave 352 a second. `one-name.md` has the rest.

**Open: renames of cold files.** One node's concurrent renames of them out of one directory get one
journal record each, probably because the root is held exclusively while they read.

`name-locks-and-forwarding.md` covers locks on single names and forwarding.

## Raced names split no siblings

Splitting a contended bucket with its siblings assumes that the waits spread evenly. Renames that race onto 16 names
break that, and `RenamesRaceOntoFewNamesAndTheLosersSpaceReturns` failed in one of two runs: every loser was freed, but
8 nodes left up to 19 MB of directory pages, against 13 MB before. An overwrite now splits only its own bucket.

## A root that is full before anyone has waited

A change of the lock shards' order made `RootThatFillsInItsFirstTurnsBecomesParallelToo` fail, and 5 of 16 other seeds delivered nothing in their first second either. The test had passed by luck.
A trace of the grants showed the same start in them: one node got the root of `tmp/` unopposed and filled it. Each later node then used its turn for 16 creates, each of which fetched its inode's
lock, found the page full and restarted. Their splits joined the end of a queue of 63 turns of 50 ms. A change that finds the root full behind a long queue now hands its guard to the two-level split.

| `simulate-deliveries --mounts-per-node 16`, deliveries in the first second | Seeds 4, 7, 13, 14, 15 | Seeds 6, 8, 10, 16 |
| --- | --- | --- |
| Before | 0 each | 11; 4; 146; 437 |
| Now | 6,976; 7,331; 6,571; 5,708; 6,977 | The same |

**Open.** The second column has a longest delivery of 1.9 s. In seed 8, one node held the root of `new/` for 0.65 s, probably while its renames waited for the few buckets of `tmp/`.

## A wide split that left all names in one bucket

`EndOfASharedPeriodDelaysNoWriterForLong` then stalled at its start too, as did 2 of 16 seeds of its cluster. The trace showed two causes.

- The root of `tmp/` split 512 ways while it had one entry. One name cannot show that all have one host, so the split divided the whole hash range, and the host's group was one bucket with a queue of 31 nodes.
  Behind a long queue, a root with Maildir names now waits for its second entry, or for the ordinary four waits.
- Each turn in that queue took 54 ms. A create that had waited for its inode owned it before the prefetcher saw it, and so fetched its lock while it held the bucket. It now asks for the lock with the claim.

| `--nodes 32 --mounts-per-node 8 --threads 1 --round-trip 6000`, deliveries in the first second | Seed 1 | Seed 4 | The other 14 seeds |
| --- | --- | --- | --- |
| Before | 9 | 8 | 774 to 1,064 |
| The early lock request alone | 10 | 17 | 1,001 to 1,290 |
| Both | 980 | 849 | The same |

Seed 6 of 64 nodes with 16 mounts still delivered 9 in its first second, until [splits stopped queueing at one index](bugs/450-index-convoy.md):

| `--mounts-per-node 16`, seeds 6, 8, 9, 10, 11 and 16 | Deliveries in the first second | Longest delivery, s |
| --- | --- | --- |
| Before | 9; 798; 1,363; 4,690; 788; 7,792 | 1.9; 2.0; 1.4; 1.1; 1.4; 1.0 |
| After | 5,774; 5,335; 6,587; 10,482; 11,680; 6,586 | 1.3; 1.1; 1.1; 0.8; 0.8; 1.0 |

The first turns at the two roots remain. One node can still hold the root of `tmp/` exclusively while its rename waits for the root of `new/`.
