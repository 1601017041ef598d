# Scale: 60 million files on 20 TiB

## Question

Do the I/O, lock traffic and memory of an operation stay flat as the volume and its largest
directory grow? The target volume has 300 million files; memory held 60 million.

## Method

`bench/scale DIRECTORY` formats a sparse 20 TiB image with the default geometry and starts a block
server and three lock servers. Four node processes (`tests/scale`) create files through the
`FileSystem` interface, 64 at a time each: a third in `/hot/new`, and the rest in mailboxes of 400.
Names have 32 bytes. One file in 100 has a body of 4 KiB, and the others are empty.

At each step a fifth node runs 20,000 operations of each kind on random names. Each kind gets a new
mount, so it starts with empty caches, and its counts include the writes up to the unmount.

**The image was on tmpfs**, with no flush latency except for the deliveries. All processes shared 8
cores of a 32-core virtual machine with a load average of 60 to 90 from other work. The counts are
reliable; the rates are not, and an earlier run under less load populated twice as fast. The figures
are of commit 1d60c1c.

## Operations

Block requests / lock requests for each operation. A mailbox operation includes the lookup of the
mailbox.

| Files | In `/hot/new` | Create | Lookup | Unlink | Rename | Mailbox create | Lookup | Unlink | Rename |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 60,000 | 20,000 | 0.6 / 1.2 | 0.2 / 0.8 | 2.1 / 1.2 | 3.6 / 1.2 | 0.4 / 1.1 | 0.7 / 0.8 | 2.0 / 1.1 | 3.3 / 1.1 |
| 1.2 M | 0.4 M | 0.9 / 1.4 | 1.3 / 1.4 | 2.8 / 2.0 | 3.6 / 2.0 | 2.2 / 2.0 | 1.9 / 1.9 | 4.1 / 2.0 | 5.5 / 2.0 |
| 6 M | 2 M | 1.5 / 1.8 | 1.5 / 1.8 | 3.3 / 1.8 | 4.4 / 1.8 | 4.1 / 3.3 | 3.3 / 3.3 | 5.6 / 3.3 | 6.6 / 3.4 |
| 15 M | 5 M | 1.9 / 2.1 | 1.7 / 2.0 | 3.4 / 1.9 | 4.6 / 2.0 | 4.6 / 3.7 | 3.7 / 3.7 | 6.0 / 3.7 | 6.6 / 3.8 |
| 30 M | 10 M | 2.0 / 2.2 | 1.8 / 2.0 | 3.3 / 2.1 | 4.7 / 2.0 | 4.7 / 3.9 | 3.9 / 3.9 | 6.2 / 3.9 | 6.4 / 3.9 |
| 60 M | 20 M | 2.1 / 2.3 | 1.9 / 2.1 | 3.3 / 2.1 | 3.6 / 2.1 | 4.8 / 4.0 | 4.0 / 4.0 | 6.3 / 4.0 | 6.2 / 4.0 |

The counts rise while the 20,000 operations still meet cached pages, and then stop at the number of
pages that an operation needs: the bucket and the inode, and for a mailbox also its inode and root
page. From 15 to 60 million files no count rises by more than 14%. The 0.1 above two locks is the
index of the large directory, which each new mount reads once.

| Files | Population, files/s | Lookups/s in `/hot/new` | Mount | Peak memory: node | Lock server | Block server |
| --- | --- | --- | --- | --- | --- | --- |
| 1.2 M | 50,000 | 49,000 | 26 ms | 37 MiB | 31 MiB | 57 MiB |
| 6 M | 60,000 | 26,000 | 13 ms | 50 MiB | 32 MiB | 62 MiB |
| 15 M | 53,000 | 23,000 | 24 ms | 54 MiB | 42 MiB | 62 MiB |
| 30 M | 40,000 | 23,000 | 11 ms | 57 MiB | 65 MiB | 62 MiB |
| 60 M | 52,000 | 26,000 | 21 ms | 64 MiB | 104 MiB | 62 MiB |

A mount makes 10 block requests at each of these sizes. The nodes have no FUSE adapter, whose table
of kernel references is not in these figures. Their growth matches the index hints, which stop at
16 MiB. The lock servers were still growing: their page cache stops at 512 MiB, which this run did
not reach.

## Deliveries through FUSE

`tandemfs bench` on 4 mounts with a flush latency of 1 ms; three alternating runs of 40,000
deliveries, each from a restart of the cluster. The counts include the verification, which reads
every message on another node.

| Volume | Directory | Deliveries/s, median (range) | Page reads | Journal records | Block requests | Lock requests |
| --- | --- | --- | --- | --- | --- | --- |
| 1.2 M files | empty | 1,528 (1,485 to 1,529) | 0.01 | 2.0 | 5.2 | 4.3 |
| 1.2 M files | 0.4 M entries | 1,557 (1,513 to 1,633) | 0.21 | 2.0 | 5.4 | 4.7 |
| 60 M files | empty | 1,521 (1,516 to 1,542) | 0.01 | 2.0 | 5.3 | 4.3 |
| 60 M files | 20 M entries | 1,414 (1,375 to 1,498) | 1.38 | 2.0 | 6.7 | 6.0 |

The size of the volume costs nothing, and the large directory 7%. That is the read of a cold bucket
inside the rename. Here it came from memory; an array that has to read it from its media adds that
latency to the kernel's serial section.

## mkfs and fsck

`mkfs` of 20 TiB takes 0.03 s. `fsck` of 60 million files takes 21 to 26 s on one core, which is 2.3
to 2.9 million files a second, and 0.6 GiB. It took 0.9 GiB while it kept the generation of every
inode; only directories and orphans need that. [Repair](../docs/repair-and-backup.md#limits) was
timed on the same population.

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
| Requests for each operation | As at 60 million | An inode's number is its address, and every page of an operation already misses the caches. |
| One directory | As measured, up to about 30 million entries | Beyond that its index pages exceed a node's hints, and a growing share of operations walks the index under locks. |
| Node and lock server memory | Below 256 MiB and 1 GiB | Every cache has a fixed limit. |
| Mount, mkfs | Unchanged | Neither reads anything that grows with the files. |
| fsck memory | About 3.5 GiB | 1.7 GiB for inodes, 1.2 GiB for the bitmaps if all 20 TiB are in use, and the tables of chunks and directories. |
| fsck time | About 2 minutes of CPU, more if every file has data | It reads about 180 GB of metadata, so 1 million files a second needs 0.6 GB/s from the array. |

The run says nothing about the allocation of data blocks on a nearly full 20 TiB volume: 0.2% of
this one was in use.
