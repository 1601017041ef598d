# Scale: 100 million files on 20 TiB

The latest run, with faults, is in [the last section](#through-the-mounts-with-faults-from-10-to-100-million-files).

## Question

Do the I/O, lock traffic and memory of an operation stay flat as the volume and its largest
directory grow? The target volume has 300 million files; 100 million took 61 GiB of memory.

## Method

The sections up to the extrapolation are of an earlier `bench/scale`. It formats a sparse 20 TiB image with the default geometry and starts a block
server and three lock servers. Four node processes (`tests/scale`) create files through the
`FileSystem` interface, 64 at a time each: a third in `/hot/new`, and the rest in mailboxes of 400.
Names have 32 bytes. One file in 100 has a body of 4 KiB, and the others are empty.

At each step a fifth node runs 20,000 operations of each kind on random names. Each kind gets a new
mount, so it starts with empty caches, and its counts include the writes up to the unmount.

**The image was on tmpfs**, with no flush latency except for the deliveries. The processes shared a
32-core virtual machine with other work. The counts are reliable, and the rates are not. The population is of
commit 463d058 and the deliveries of ce5f28a. An earlier run to 60 million files, on 1d60c1c, had the same counts
in the large directory, and up to 1.8 more block requests in a mailbox, probably because the lock servers did not yet keep its pages.

## Operations

Block requests / lock requests for each operation. A mailbox operation includes the lookup of the
mailbox.

| Files | In `/hot/new` | Create | Lookup | Unlink | Rename | Mailbox create | Lookup | Unlink | Rename |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 60,000 | 20,000 | 0.2 / 1.1 | 0.1 / 0.7 | 2.3 / 1.9 | 4.5 / 1.1 | 0.3 / 1.1 | 0.5 / 0.8 | 1.9 / 1.1 | 3.4 / 1.1 |
| 1.2 M | 0.4 M | 0.8 / 1.4 | 1.2 / 1.4 | 2.7 / 2.0 | 3.7 / 2.0 | 2.0 / 2.0 | 1.8 / 2.0 | 3.8 / 2.1 | 5.4 / 2.0 |
| 6 M | 2 M | 1.4 / 1.9 | 1.5 / 1.8 | 3.3 / 1.8 | 4.5 / 1.9 | 2.9 / 3.4 | 2.2 / 3.4 | 4.7 / 3.5 | 5.2 / 3.4 |
| 30 M | 10 M | 1.9 / 2.1 | 1.8 / 2.0 | 3.4 / 2.0 | 4.8 / 2.0 | 3.2 / 4.0 | 2.3 / 4.0 | 4.7 / 3.9 | 5.2 / 4.0 |
| 60 M | 20 M | 2.0 / 2.2 | 1.9 / 2.1 | 3.3 / 2.1 | 4.7 / 2.1 | 3.2 / 4.1 | 2.3 / 4.1 | 4.7 / 4.0 | 5.0 / 4.0 |
| 100 M | 33 M | 2.0 / 2.4 | 1.9 / 2.3 | 3.3 / 2.3 | 3.6 / 2.2 | 3.2 / 4.1 | 2.3 / 4.1 | 4.7 / 4.0 | 5.0 / 4.1 |

The counts rise while the 20,000 operations still meet cached pages, and then stop at the number of
pages that an operation needs: the bucket and the inode, and for a mailbox also its inode and root
page. From 30 to 100 million files no count rises by more than 14%. What exceeds two locks is the
index of the large directory, which each new mount reads once.

| Files | Population, files/s | Lookups/s in `/hot/new` | Mount | Peak memory: node | Lock server | Block server |
| --- | --- | --- | --- | --- | --- | --- |
| 1.2 M | 129,000 | 49,000 | 7 ms | 46 MiB | 35 MiB | 57 MiB |
| 6 M | 128,000 | 35,000 | 8 ms | 59 MiB | 46 MiB | 61 MiB |
| 30 M | 80,000 | 28,000 | 9 ms | 66 MiB | 67 MiB | 61 MiB |
| 60 M | 71,000 | 30,000 | 7 ms | 71 MiB | 102 MiB | 61 MiB |
| 100 M | 92,000 | 29,000 | 8 ms | 79 MiB | 165 MiB | 61 MiB |

A mount makes 10 block requests at each of these sizes. The nodes have no FUSE adapter, whose table
of kernel references is not in these figures. Their growth matches the index hints, which stop at
16 MiB. The lock servers were still growing: their page cache stops at 512 MiB, which this run did
not reach. `released-figures.md` has the memory after 10 minutes of deliveries through FUSE.

## Deliveries through FUSE

`tandemfs bench` on 4 mounts with a flush latency of 1 ms; three alternating runs of 40,000
deliveries, each from a restart of the cluster. The counts include the verification, which reads
every message on another node.

| Volume | Directory | Deliveries/s, median (range) | Page reads | Journal records | Block requests | Lock requests |
| --- | --- | --- | --- | --- | --- | --- |
| 1.2 M files | empty | 1,767 (1,737 to 1,947) | 0.01 | 2.0 | 5.2 | 4.3 |
| 1.2 M files | 0.4 M entries | 1,795 (1,685 to 1,911) | 0.26 | 2.0 | 5.4 | 4.7 |
| 100 M files | empty | 1,786 (1,734 to 1,942) | 0.01 | 1.9 | 5.2 | 4.3 |
| 100 M files | 33 M entries | 1,751 (1,667 to 1,881) | 1.44 | 2.0 | 6.6 | 6.3 |

The two volumes ran at the same time. The size of the volume costs nothing, and the large directory 2%. It cost 7% at
20 million entries before renames were predicted, when its cold bucket was read
inside the rename, as it still is for a rename to another name. Here it came from memory; an array that has to
read it from its media adds that latency to the kernel's serial section.

## mkfs and fsck

`mkfs` of 20 TiB takes 0.04 s. `fsck` of 100 million files takes 48 s on one core, which is 2.1
million files a second, and 0.9 GiB. At 60 million it took 0.6 GiB, and 0.9 GiB while it kept the generation of every
inode; only directories and orphans need that. [Repair](../docs/repair-and-backup.md#limits) was
timed on 60 million files.

## What did not stay flat

A node's cache of directory index pages evicted the first element of its hash table. Once the cache
was full, that was nearly always the page stored last, so its content froze. In a test of the class
alone, a working set of half the capacity then missed in 99.96% of its lookups, and each miss is a
locked walk of the index. It needs more than 4,096 index pages over a node's lifetime, which this
population does not have; reading the limits for the extrapolation found it. With LRU eviction the
same test misses each page once.

One cost is flat but high, and is not fixed. Concurrent renames of *cold* files out of one directory
get a journal record each and reach 1,600 to 4,700 a second on one node, at any size. Unlinks in the
large directory vary between 1,700 and 13,000 a second. The probable cause is that a sole writer
holds the directory's root page exclusively while it waits for the bucket and the inode.

## Extrapolated to 300 million files

Nothing in this section was measured.

| Quantity | Expected | Reason |
| --- | --- | --- |
| Requests for each operation | As at 100 million | An inode's number is its address, and every page of an operation already misses the caches. |
| One directory | As measured, up to about 33 million entries | From about there its index pages exceed a node's hints, and a growing share of operations walks the index under locks. |
| Node and lock server memory | Below 256 MiB and 1 GiB | Every cache has a fixed limit. |
| Mount, mkfs | Unchanged | Neither reads anything that grows with the files. |
| fsck memory | About 3.5 GiB | 1.7 GiB for inodes, 1.2 GiB for the bitmaps if all 20 TiB are in use, and the tables of chunks and directories. |
| fsck time | About 2 minutes of CPU, more if every file has data | It reads about 180 GB of metadata, so 1 million files a second needs 0.6 GB/s from the array. |

The run says nothing about the allocation of data blocks on a nearly full 20 TiB volume: 0.3% of
this one was in use.

## Regions on a filled volume

A node starts to allocate in the region of its id, and a region has 1.75 GiB. When that was full, it took the next one with space. So once 112 GiB
were in use, all 64 nodes found the same region, queued for its lock, and later moved on together. Each refill holds that lock for a flush, and a node that has just joined needs several
to grow its reservations. No benchmark had shown it, because each starts on an empty volume.

After each join, a node also read the whole region table for root's reserve, which is 6 MB at 20 TiB. After a restart of the block server, all nodes do that at once.

Two changes: node N passes over N suitable regions, and a node keeps its estimate of the free space and its last region across a rejoin. Measured in the simulator, with 64 nodes, 20 TiB and a flush latency of 1 ms. Each node
creates and writes 300 files of 4 KiB in its own directory, 4 at a time. The simulator charges no time for bytes. The cells have the slowest node's first file and the whole run in ms, and the MiB read.

| | Empty, after a rejoin | 130 GiB used, after the mount | 130 GiB used, after a rejoin |
| --- | --- | --- | --- |
| Before | 21; 241; 397 | 430; 1,603; 481 | 447; 1,611; 490 |
| Only passing over regions | 21; 241; 397 | 21; 244; 485 | 23; 252; 490 |
| Only the kept hints | 14; 235; 31 | 430; 1,603; 481 | 444; 2,343; 34 |
| Both | 14; 235; 31 | 21; 244; 485 | 14; 241; 31 |

A random start of the search was rejected on paper: every start among the full regions still ends at the first free one.

## fsck on a disk

The figures above were from tmpfs. On a disk, `fsck` used direct I/O with one request at a time. Its reads now run on 32 threads and complete in the order of their calls, which
keeps the order of its messages. For 4 million files on ext4 on a loaded machine, three alternating runs took 2.2 to 2.6 s before and 1.5 to 1.9 s after. That volume is new,
so its reads are large. Each extent node and scattered directory page of an aged one costs a request. `--repair` still reads one request at a time.

## On a disk, at 043f87c

```sh
VOLUME_SIZE=16383G SMALL_FILE_COUNT=200000 FILE_COUNT=5000000 POPULATING_NODE_COUNT=8 \
  OPERATION_COUNT=1000 NODE_COUNT=16 MOUNT_COUNT=4 SMALL_CACHE_SIZE=64M bench/scale
```

One run on ext4, **on a loaded machine**, whose noise exceeds the differences. A tenth of the files are in `/hot/new`.

| Measure | Result |
| --- | --- |
| `mkfs`; mount | 0.05 s, also for 20 TiB on tmpfs; 14 ms |
| `usage` of 5 million files | 4.85 s, which is 1.03 million a second; 72 MiB |
| `fsck` | 2.98 s, which is 1.7 million a second; 449 MiB |
| Deliveries/s, 0.2 million files, three rounds | 5,984 (5,739 to 6,211) |
| 5 million files | 6,487 (6,220 to 7,539) |
| The same with a cache of 64 MiB, which is 2% of the volume's metadata but holds the directory | 6,078 (5,422 to 6,523) |

## What still grows

- **`statfs`** reads the whole region table: 22 ms at 15 TiB on a loaded machine. A cache would add to the documented lag of half a second, and was not built.
- **A node's first allocation after its mount** reads the table once, and once more up to the first free region.
- **`fsck`** takes about 380 MiB on an empty volume of 16 TiB, most of it for the table of chunks.

## Through the mounts, with faults, from 10 to 100 million files

`bench/growth` grows one volume with batched puts on 8 mounted nodes, and repeats the same steps at each size. A file's name and content follow from its index, so every listing, read and count is checked.
A fifth of the files are in `/hot`, with 64 host names, and the rest in mailboxes of 1,000. One in 997 has a body of up to 4 KiB. Each mount runs two batches of 250 at once.

```sh
bench/growth DIRECTORY up fill=10000000 down fsck up list read remove statfs usage scrub
SAMPLE_COUNT=500000 bench/growth DIRECTORY faults
```

**The image of 20 TiB was on tmpfs,** without flush latency, with the default caches. All processes shared 8 CPUs of a machine whose load average was 40 to 320. So the counts and the memory are reliable,
the CPU times less so, and the wall times least. There was one run, of 38d32450. 100 million files use 54.2 GiB. **No answer was wrong at any size, and `fsck` and `scrub` found nothing.**

| Files; in `/hot` | 10; 2 million | 30; 6 million | 100; 20 million | 300; 60 million, **extrapolated** |
| --- | --- | --- | --- | --- |
| Fill of the mailboxes: files/s; daemons' CPU µs for each | 156,000; 47 | 120,000; 55 | 112,000; 54 | Flat |
| Fill of `/hot` | 144,000; 46 | 108,000; 56 | 74,000; 83 | Until every put reads and writes a bucket |
| Block requests in `/hot` for a read; a removal; a put | 1.3; 1.3; 0.1 | 1.6; 1.5; 0.4 | 1.9; 1.9; 0.8 | About 2; 2; 1 |
| The same in a mailbox | 1.9; 1.6; 0.5 | 1.9; 1.9; 0.5 | 1.9; 1.9; 0.5 | Flat |
| Listing of `/hot` | 1.7 s | 4.5 s | 14.6 s | 45 s |
| `fsck`: wall; CPU; memory | 3.1 s; 6.6 s; 579 MiB | 10 s; 20 s; 741 MiB | 35 s; 57 s; 1,302 MiB | 2 min; 3 min; 2.9 GiB |
| `usage` | 12 s; 9.4 s; 98 MiB | 33 s; 28 s; 196 MiB | 106 s; 86 s; 493 MiB | 5.5 min; 4.5 min; 1.3 GiB |
| `scrub --rate 100G` | 28 s; 14 s; 39 MiB | 84 s; 40 s; 57 MiB | 548 s at the highest load; 168 s; 65 MiB | 15 to 30 min; 8 min; under 100 MiB |
| Peak MiB without a fault: node; lock server; block server | 84; 49; 1,237 | 102; 49; 1,096 | 112; 49; 1,331 | Bounded by the caches |
| Slowest batch during the crash of a node's process | 0.5 s | 0.7 s | 2.0 s | |
| Of a node's machine | 2.5 s | 2.3 s | 2.7 s | Flat |
| Of the block server | 1.0 s | 1.6 s | 1.4 s | Flat |
| Of a lock server | 0.3 s | 0.4 s | 0.4 s | Flat |

No cost grew faster than the files. The requests in `/hot` rise only because fewer operations find their bucket in a cache. Starting the cluster took 0.2 s, and `statfs` 20 ms, at each size.
`usage` makes 0.8 to 0.94 million files a second, which misses its target of 1 million. `scrub` reads 55 GiB here; at its default rate, a volume with 15 TB of data takes 40 hours.
`fsck --repair` of one overwritten inode among the 100 million removed that name and no other, in 276 s, with 259 s of CPU and 1,346 MiB.

**A node exceeded its 256 MiB,** with up to 344, in the runs with faults. Its memory rose by about 10 MiB a second while it removed files after another machine's crash, and stayed. That matches [630](bugs/630-grace-period-keeps-new-files.md).
In those runs the lock servers reached 163 MiB.

Later programs mounted the same volume: 46715c69, and 83ee154b, which has time slices. Both passed the listings, reads, removals and faults, with the same counts except where [632](bugs/632-mass-removal-stalls-others.md) applies.
Removals in mailboxes rose from 26,000 to 74,000 a second with its fix, and their journal records fell from 0.73 to 0.12 each. `scrub` of 46715c69 took 369 s. On tmpfs the block server has no intent log, so this says nothing about a raw device.

POSIX deliveries with a 1 ms flush were all verified. Three alternating runs made 1,501, 2,838 and 2,326 a second into an empty directory, and 1,547, 2,887 and 1,739 into the 20 million entries.
The machine's load decided those rates. **The target of 15% for a large directory is therefore still not measured.**

With 83ee154b, the 8 nodes then removed all 20 million entries at 48,000 a second, and no batch took over 0.32 s. That filled the lock servers' caches of 512 MiB, and each used up to 774 MiB.
The empty directory kept its buckets: a listing took 2.7 s and `rmdir` 41 s. On another volume with a 1 ms flush, `rmdir` took 0.85 s after 250,000 entries and 3.6 s after a million.
`fsck` then counted exactly 80 million files, in 43.5 GiB.

### 256 nodes

One run of 86ffaae5 on an idle machine of 32 vCPUs: an image on a disk, a 1 ms flush, 5.12 million files, and one batch of 250 on each node at a time. No answer was wrong, and `fsck`, `usage` and `scrub` passed before the faults.

| Step | Files/s | Slowest batch |
| --- | --- | --- |
| Fill of a new `/hot`; of the mailboxes | 120,000; 376,000 | 6.5 s; 2.2 s |
| Removals in `/hot`; in mailboxes | 56,000; 80,000 | 3.5 s; 1.2 s |
| Puts; removals, with the crash of a node's process | 89,000; 113,000 | 5.9 s; 2.3 s |
| Of a node's machine | 136,000; 142,000 | 3.6 s; 2.8 s |
| Of the block server | 31,000; 38,000 | [13.5 s; 7.3 s](bugs/887-restart-stall-grows-with-the-nodes.md) |
| Of a lock server | 110,000; 100,000 | 1.4 s; 1.7 s |

With 64,000 operations in flight, a batch waits 0.5 to 1 s in any case. Each load began on a cluster that was idle or had just started. Why some batches took 6 s without a restart was not found out.

Without faults, a node used at most 82 MiB, a lock server 423 MiB and the block server 1,679 MiB. POSIX deliveries made 15,294 a second on 256 nodes of 2 mounts, and 21,774 on 64 of 8. That is 70%, and misses the target of 80%.

The volume used 0.9 GiB more than the same files do after a fill by 8 or 16 nodes. The likely cause, which was not checked, is contention splits of the 100 directories in which all nodes created mailboxes.

### A cache of a tenth of the metadata

The same volume then grew to 10 million files and 6.3 GiB, on 16 nodes with a cache of 580 MiB. From a restart, it made 54,000 reads and 44,000 removals a second in `/hot`, and 29,000 and 102,000 in mailboxes.
`usage` took 11 s and `fsck` 4.2 s. The block server stayed below 710 MiB, except for 924 MiB during `usage`. The time on that machine ended before the comparison of cache sizes.

That comparison ran on the loaded machine instead, with 83ee154b, 3 million files on a disk and 4 nodes of 8 mounts. A listing warmed the cache before each of three alternating rounds.

| Cache | Deliveries/s into 600,000 entries | MiB read from the disk in a run |
| --- | --- | --- |
| 4 GiB | 1,445; 3,354; 2,120 | 18; 34; 32 |
| 175 MiB, a tenth of the metadata | 1,889; 899; 3,503 | 28; 31; 37 |
| 18 MiB, half of the directory | 3,665; 654; 4,321 | 136; 60; 160 |

The rates are noise, so **the target of 25% is still not measured.** The reads show that a tenth suffices for this load, since it holds the directory. With that cache, all four faults, `usage`, `scrub` and `fsck` passed, and the slowest batch took 2.6 s.

### What broke

| Bug | State |
| --- | --- |
| [885](bugs/885-put-burst-holds-the-root.md): a burst of puts into a new directory stalled for 10 s | Fixed |
| [886](bugs/886-stat-scans-after-a-crash.md): after a writer's crash, a `stat` of 20 million entries takes 6.8 s | Open |
| [887](bugs/887-restart-stall-grows-with-the-nodes.md): the stall after a restart of the block server grows with the nodes | Open |
| [888](bugs/888-replay-never-ends-on-slow-links.md): on slow links, that recovery never ends | Open |

Not tried: a volume whose data blocks are mostly in use, an aged one, millions of directories, and `usage` or `scrub` at this size beside writers.
