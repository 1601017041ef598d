# Separate machines

## Set-up

Each node has a virtual machine of 2 vCPUs, each of three lock servers one of 4, and the block server
one of 8, with the image on its ext4 disk and `flush_latency = "1ms"`. Traffic passes through a
single-threaded tunnel on each machine. The network and the processors vary by up to a factor of two
between clusters and over minutes, so each comparison below alternated its variants on one cluster,
unless it says otherwise. Every delivery was verified through another machine, with no error.

```sh
bench/separate-machines echo-server                          # beside the block server
bench/separate-machines $ID 64 roofline-1 roofline           # this and the next on each node
DURATION=4 bench/separate-machines $ID 64 plain-64 plain     # or mounts, preload, two-phase
WARMUP=0 DURATION=10 RUN_COUNT=1 DIRECTORY=cold bench/separate-machines $ID 64 cold-64 plain
```

## Roofline

| Limit | Measured before and after the 64-node runs | Deliveries/s |
| --- | --- | --- |
| Round trip, 64 bytes | 1.70 and 2.03 ms | |
| One mount's serial section: 2 round trips and the flush | 4.7 ms | 211 a mount: 1,690, 6,760 and 13,500 |
| Echoes of 64 bytes from the array's machine, on 256 connections | 33,700 and 31,900/s, or 15 µs a packet | 14,000 at 4.7 packets |
| The same with 32 KiB | 10,100 and 10,300/s, or 2.1 ns more for each byte | 9,400 at 4.7 packets and 17 kB |

The last row is a model: it adds the two costs. It charges an echo's bytes once, because another
cluster's array took 360 MB/s in one direction and echoed 320 MB/s.

## Results

Commit c3941dc, on a cluster with a round trip of 1.9 ms; `released-figures.md` has the rates. Medians of three runs:

| p99 in ms; packets at the array and at the lock servers | One mount | 8 mounts | Preload | Two-phase |
| --- | --- | --- | --- | --- |
| 8 nodes | 58; 5.2, 6.4 | 101; 3.9, 6.3 | 158; 5.7, 6.4 | 114; 4.7, 6.4 |
| 32 nodes | 81; 4.3, 8.7 | 122; 3.2, 6.4 | 176; 4.4, 9.4 | 340; 5.2, 9.7 |
| 64 nodes | 172; 4.8, 9.8 | 332; 3.3, 8.5 | 422; 3.6, 8.0 | 320; 4.4, 10.5 |

Against the round below, which had another cluster, one mount on 64 nodes is slower: 5,314, 3,196 and 2,899 in consecutive
runs. Their packets for each delivery rose by under 10% while the latency doubled, which suggests the network. No old build ran beside them.

The round before was commit 47483f7, closed loop, 4 KiB with fsync, one `tmp/` and one `new/`, which all runs shared. Medians
and ranges of three runs of 4 s, in deliveries a second, and the median p99 in ms. A fault test ran on
other machines of the same cluster during the 64-node runs, and a second volume's load during most others.

| Nodes | One mount, 4 threads | 8 mounts, 2 threads each | Preload, 16 threads | Two-phase, 16 threads |
| --- | --- | --- | --- | --- |
| 8 | 807 (807 to 893); 94 | 5,221 (5,173 to 5,372); 69 | 2,309 (2,030 to 2,694); 124 | 1,673 (1,327 to 1,735); 201 |
| 32 | 3,520 (2,975 to 3,958); 82 | 7,806 (6,418 to 8,005); 186 | 5,503 (4,064 to 6,542); 219 | 4,248 (3,088 to 5,004); 348 |
| 64 | 5,132 (4,407 to 5,462); 124 | 7,228 (3,863 to 7,524); 401 | 6,260 (5,782 to 7,563); 385 | 5,813 (1,576 to 6,015); 418 |

| Packets for each delivery, array and lock servers, in and out, with TCP's acknowledgements | One mount | 8 mounts | Preload | Two-phase |
| --- | --- | --- | --- | --- |
| 8 nodes | 6.4, 9.6 | 4.1, 7.2 | 5.8, 8.4 | 6.4, 9.7 |
| 32 nodes | 5.1, 9.6 | 4.5, 9.1 | 5.7, 8.7 | 6.2, 9.0 |
| 64 nodes | 5.5, 10.4 | 4.7, 9.8 | 5.6, 10.5 | 6.5, 11.7 |

A delivery sends 15 to 19 kB to the array. One mount makes 48%, 52% and 38% of its roofline, and on 64
nodes 62% of the array's, at its 5.5 packets and 18 kB. Eight mounts make 83% and 77% of the array's on 32 and 64. The two low runs on
64 nodes are [the merge stall](#merges-stalled-returning-writers), which was fixed afterwards. The preload
library is slower on 8 and 32 nodes than in the [earlier round](#earlier-figures); [the cause](#the-preload-library) is fixed.

New directories on 64 nodes with one mount each, one run, made 831, 3,118, 4,374, 5,069, 5,324, 5,036,
5,068, 4,771, 4,733 and 5,083 deliveries in their first seconds.

## Where one mount's time goes

Eight nodes, 5284e8e, a round trip of 2.2 ms and so a roofline of 5.4 ms. From the node's histograms, in
ms for each delivery:

| Age of the directories | Deliveries/s | Serial section | Lookups | Create | Rename | Of that, journal write | Revocations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 8 to 12 s | 826 | 9.7 | 4.0 | 0.5 | 4.1 | 3.3 | 0.56 |
| About a minute of load | 1,228 | 6.5 | 2.5 | 0.1 | 3.2 | 3.0 | 0.15 |

So the warm path reaches 83% of the roofline, and the rest was contention for buckets. A node holds a
delivery's two buckets from the create to the rename. If another needs one meanwhile, it waits for a
journal write and a home write, and the first must fetch the bucket again. The table's 8-node runs have
2.4 to 3.0 lock waits for each delivery against the warm 2.1, probably because each verification ends with a listing,
which merges `tmp/`'s quiet buckets.

Our first suspect was TCP, wrongly. `ss -ti` showed BBR pacing above 1 Gbit/s, a window of 17 or 18
segments of 50 KB with at most 5 outstanding, and almost no retransmission. The machines were a quarter busy.

**Splitting on the waits of the whole directory (kept).** Each of 256 buckets needed four waits of its
own to split, and took three changes a second. Names spread evenly, so a node now also counts its waits in
the whole directory, and above 6% one wait splits a bucket. From `simulate-deliveries --round-trip 2000
--request 50`:

| Deliveries/s | 3 nodes, second 20 | 8 nodes, seconds 5 and 15 | 32 nodes, second 5 | 8 nodes of 8 mounts, second 2 |
| --- | --- | --- | --- | --- |
| Before | 486 | 988; 1,093 | 3,534 | 4,872 |
| Above 6% | 492 | 1,190; 1,320 | 4,691 | 7,101 |
| Above 3% | 504 | 1,171; 1,379 | 4,690 | 6,994 |

Three percent was not worth more buckets for every listing. On 64 machines the first 12 s went from
2,950 to 4,599 a second, and on 8 the first 16 s from 482 to 468. Those were single runs while the host's
load rose, so trust the simulation. Eight nodes then reached 4,096 buckets, which failed a test of the
space in use; contention now creates at most 384 for each node.

**Each switch alone**, 8 nodes, three runs: deliveries a second, and packets at the array and lock servers.

| Disabled | One mount | 8 mounts |
| --- | --- | --- |
| Nothing | 983 (929 to 1,138); 5.4, 6.8 | 4,980 (4,832 to 5,337); 4.0, 6.3 |
| `rename_prediction` | 705 (705 to 776); 6.3, 6.5 | 4,141 (4,068 to 4,335); 4.6, 6.1 |
| `deferred_return` | 1,065 (1,035 to 1,103); 7.3, 8.2 | 5,319 (5,202 to 5,359); 4.0, 6.1 |

The early fetch gains 39% and 20%, and nothing on 64 nodes of 8 mounts. Deferred returns save a fifth of
one mount's packets, and gain no rate here: the medians are 7% lower, with overlapping ranges.

## Bytes, not packets, limit the array

With 8 mounts on 64 nodes, a journal write takes 20 ms, of which the block server has 2 to 4. We guessed
packets, and paced each node's sends so that requests share them. That removed 40% of the packets and
gained little. A delivery also sent 24 kB, and a quarter of that was the padding of directory pages.

| Three runs | Deliveries/s | Array's packets | Kept |
| --- | --- | --- | --- |
| Neither | 6,155 (5,908 to 6,312) | 4.8 | |
| Paced sends | 6,775 (6,415 to 7,151) | 2.8 | No: `experiments/send_pacing` |
| Writes omit their trailing zero sectors | 7,865 (7,047 to 8,068) | 4.7 | Yes |
| Both | 7,683 (6,839 to 7,896) | 2.7 | |

A limit of 16,384 buckets instead of 4,096 gained nothing in one run. Not tried: sending a body once
instead of to both the journal and its home, and sending only the changed sectors of a bucket.

## Merges stalled returning writers

Two of twelve runs on 64 nodes had a whole second without a delivery. Both followed a long verification. On
32 nodes of 8 mounts, the stall came whenever the load resumed within 4 s of a listing of a quiet `tmp/`,
and neither without the listing nor 30 s after it. The merges swept the hash range, and left one large
bucket for all writers to queue at. They now run in random order, and end when other nodes write.

| Load resumes | Longest delivery before | After |
| --- | --- | --- |
| At once | 3.2 s, 2.2 s | 0.7 s |
| 4 s after the listing | 5.9 s, 5.3 s, 4.7 s | 1.7 s, 1.8 s |

The two changes were not measured apart, and merging is now half as fast, which also helps these
figures. `DirectoryMergeTest` fails without either.

Two causes remained. The random order took the successor of a random hash, which is most often the neighbor
of the widest bucket; that reached 42% of the range halfway. And all nodes that had listed merged at once, so
that near the end they queued for the root. One run on 32 machines had a longest delivery of 2.4 s after a
verification, and `simulate-deliveries --nodes 32 --round-trip 2000 --request 50 --duration 3 --idle 17
--list-after 12` had 2.0 s. With a lock that lets one node merge at a time it has 0.14 s, and at most 0.17 s
after five other idle times. That fix has not run on separate machines.

## The start of a load

`hot-directories.md` has the causes. One cluster with a round trip of 1.7 ms, and no warm-up; single runs that
alternated the builds. The later build also has the fix of the deferred returns below.

| Directories | Before: deliveries in seconds 1 to 3; longest | After |
| --- | --- | --- |
| New, 64 nodes | 873, 1,709, 2,150; 0.71 s | 1,886, 3,655, 3,708; 0.43 s |
| The same after their verification | 2,262, 3,131, 3,484; 0.66 s | 3,325, 4,231, 4,536; 0.25 s |
| 100 files from one node, 64 nodes | 105, 865, 1,798; 1.69 s | 1,530, 2,462, 3,149; 0.42 s |
| New, 32 nodes of 8 mounts | 1,005, 3,289, 5,610; 0.99 s | 4,105, 7,356, 7,065; 0.63 s |
| The same after their verification | 6,290, 6,218, 6,065; 0.49 s | 4,522, 6,336, 6,085; 0.50 s |
| 100 files from one node, 32 nodes of 8 mounts | 58, 478, 2,579; 3.78 s | 3,571, 7,458, 5,929; 0.81 s |

## The preload library

**Why it is slower than 8 mounts.** The kernel holds `tmp/`'s lock through a creation's lookup, which fetches
the bucket. One mount has one such serial section, and eight have eight. On 8 nodes, lookups took 3.2 ms of each
delivery and the creation 0.4 ms, which allows 2,220 a second; the run made 2,262. The simulation gives 3,500
against 8,700. The node cannot see the names that wait in the kernel, so only the caller can overlap them:

| Deliveries/s, single runs | Preload | With a `stat` before each creation | 8 mounts |
| --- | --- | --- | --- |
| 8 nodes | 2,526; 2,482 | 3,296; 3,129 | 4,413; 4,291 |
| 32 nodes | 5,959; 5,779 | 7,589; 5,715 with the merge stall above | 7,648 |

That costs three FUSE requests, so it is only in `experiments/early_lookup`.

**Why it had become slower than at 9ced41e.** A deferred return kept a bucket of `tmp/` dirty, and so on its node, for
200 ms, and another node's lookup then needed a revocation and a home write within that serial section. Commit
90611c9 fixed that. The earlier round's other files in `tmp/` had been the first suspect.

| 8 nodes, deliveries/s | Machines, alternating single runs | `simulate-deliveries --preload --threads 16`, second 4 |
| --- | --- | --- |
| Before the fix | 2,288; 2,000 | 2,702 |
| With 12,800 other files in `tmp/` | 2,159; 2,741 | |
| Without `rename_prediction` | 2,146; 2,210 | |
| Without `deferred_return` | 3,169; 2,816 | 3,581 |
| After the fix, with and without `deferred_return`; minutes later | 2,646 and 2,542 | 3,588 and 3,581 |

## Earlier figures

Commit 9ced41e, with a round trip of 1.7 ms and an array that answered 22,100 requests of 4 KiB a second.
`tmp/` held 12,800 other files, so that its buckets did not merge between runs.

| Nodes | One mount, 4 threads | 8 mounts, 2 threads each | Preload, 16 threads | Two-phase, 16 threads |
| --- | --- | --- | --- | --- |
| 8 | 551 (547 to 602); 95 | 4,018 (3,879 to 4,479); 78 | 2,980 (2,923 to 3,169); 85 | 1,325 (1,263 to 1,423); 168 |
| 32 | 2,195 (2,053 to 2,264); 122 | 6,355 (5,537 to 6,439); 219 | 6,146 (5,869 to 6,594); 266 | 4,023 (3,829 to 4,205); 236 |
| 64 | 3,386 (3,095 to 3,388); 152 | 3,868 (2,233 to 5,167); 1,737 | 2,410 (246 to 4,368); 2,884 | 4,601 (4,428 to 5,050); 389 |

One mount on 64 nodes took 7.9 packets at the array and 11.6 at the lock servers. Concurrent renames on 64
nodes formed a convoy at the directory's root; `hot-directories.md` has its fix. New directories started
slowly:

| 64 nodes | Deliveries in each of the first seconds |
| --- | --- |
| Machines, 4b12d8c | 0, 1, 8, 48, 132, 314, 20, 866, 431, 332 |
| Machines, 9ced41e: pages claimed first, 16 ways | 0, 38, 307, 1,248, 1,032, 1,768, 2,557, 2,354, 2,501, 3,164 |
| Simulated with a round trip of 3 ms, 4b12d8c | 6, 2, 3, 6, 24, 171, 108, 35, 164, 717 |
| Simulated: the root split 128 ways below 32 index pages, then 32 ways | 6, 4, 49, 1,146, 2,247, 3,287, 4,118, 4,941, 5,322, 5,494 |

## The deployment guide

It was followed on six fresh machines with the package of d173e57: the offline installation, a block
server, three lock servers, two nodes by command and one by fstab, the benchmark, an ordered stop, fsck
and removal. No step was wrong. The machines had no running systemd, so the `systemctl` lines were
replaced by the commands of the guide's last section.

## The history checker

The [last run](checks/last-code.md#separate-machines) is with the other checks of that code.

### After the speed work

The array, three lock servers and eight nodes had a machine each, with default settings. The nodes' clocks
ended within 8.2 ms of each other, so the checks used `--clock-error 0.005`, and `--max-stall 3`.

| Commit | Faults | Calls | Fences | Result |
| --- | --- | --- | --- | --- |
| 40256ef, with cached directory entries | 19 | 1,815,762 | 26 | No violation; fsck clean; 10,311 messages of mail sizes whole |
| 47483f7 | 19 | 1,574,464 | 27 | No violation; fsck clean; 9,947 messages whole |
| b1b4890, after the fix of the merges; `--clock-error 0.002` | 8 | 747,805 | 6 | No violation; fsck clean |
| c3941dc; `--clock-error 0.006`, for clocks within 9.8 ms | 19 | 2,028,437 | 30 | No violation; fsck clean; 9,223 messages whole |

The nineteen faults, in 4.5 minutes: five power losses at the array, two of them 2 s
apart; two of a node; one each of a lock server, all lock servers, all nodes and everything; six
partitions of one process, three of them one-way; the cluster split in two; and a pause.

| Isolated fault | Longest stall of a survivor in the first two runs |
| --- | --- |
| Power loss, partition, pause of a node | 2.47 s, 2.63 s, 2.35 s |
| Power loss, partition of a lock server | 1.18 s, 1.17 s |

The checker itself first answered `undecided`, twice. The clock error makes calls overlap that do not on
one machine: more than 256 observations of cached paths, and so many racing renames that their orders
exceeded 4 million states. It now allows 1,024 pending steps, and first searches with one id for all files
that nobody observes. An order found that way is a real one, and otherwise the exact search decides. The
logs were not recorded again. A check takes 35 s.

### With a fault file

On the code of e4f6453: the array, three lock servers and eight nodes on a machine each, with default
settings. The clocks had drifted by at most 6.5 ms at the end, so the check used `--clock-error 0.008`,
and `--max-stall 3`. One node also ran two benchmarks with `--sizes mail`.

Nineteen faults in five minutes: five power losses at the array, two of a node, three of a lock server,
one of all nodes and one of everything; five partitions of one process, one-way too; the cluster split
in two; and a pause. There was no violation in 632,625 calls, each of the 18 fences had a cause, and fsck
was clean. The 7,771 messages that one benchmark kept were whole after the last power loss.

| Isolated fault | Longest stall of a survivor |
| --- | --- |
| Power loss, partition, pause of a node | 2.38 s, 2.58 s, 2.17 s |
| Power loss, partition of a lock server | 1.05 s, 1.15 s |

### The first run

Twelve virtual machines: the array, three lock servers and eight nodes, with the default lease and a
recorder on each node. Commit 98520e3. The clocks were set from one machine and had drifted by at
most 4.6 ms at the end, so the check used `--clock-error 0.006`.

Thirty faults in four minutes: seven power losses at the array, which dropped its unsynced writes;
power losses of one node, of all nodes and of a lock server; a node cut off from all servers; a lock
server cut off one way; and the cluster split in two. The checker found no violation in 430,971
calls, and fsck was clean after the last power loss. No fault file was given, so stalls and the
fencing of healthy nodes were not checked.

The first attempt reported 233 violations, and was wrong. The audit had started, and the logs had
been copied, while restarted recorders were still running, so the logs lacked calls that others had
observed. Every violation that the checker printed lay in the last two seconds. A log is now locked
while it is written, and the audit refuses a locked log.
