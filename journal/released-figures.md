# Figures of earlier commits

"Now" is f7b7a14. [docs/performance.md](../docs/performance.md) has the current figures.

## Method

One virtual machine with 32 AMD EPYC vCPUs and 128 GiB runs all nodes, three lock servers, the block
server and the load generator, on Linux 7.3. The image is a sparse file on ext4, whose disk takes
about 0.2 ms for a durable 4 KiB write and writes 1.2 to 1.4 GiB/s. Settings are the defaults, TLS
included, with `--flush-latency 1ms`. Bodies are 4 KiB with fsync, from 4 threads for each mount. The
generator is not root, and each final name differs from its temporary one.

Figures are the median (range) of three runs of 2 to 20 seconds, unless stated. The machine's speed
varies by almost a factor of two over minutes, even without steal time. Commands are in `bench/`.

## Deliveries

`targets hot`, alternating with the first release, commit 618acc0, under the same generator.
The second row sets `CLUSTER_OPTIONS='--mounts-per-node 8'`.

| Deliveries/s, 64 nodes, one `tmp/` and one `new/` | 618acc0 | Now |
| --- | --- | --- |
| One mount for each node | 15,181 (13,889 to 15,399) | 14,478 (12,431 to 14,775) |
| Eight | 19,749 (18,019 to 20,490) | 15,434 (14,301 to 16,076) |

The difference pays for a create that survives its node's fence (`journal/returned-calls.md`), and for permission
checks in the kernel (`journal/kernel-permissions.md`). 618acc0 has its whole image in the host's page cache here. The
current block server uses none, and is 3.3 times as fast as the former one without it (`journal/block-server-engine.md`).

| Other costs of coherence, in single runs on a busy machine | 618acc0 | Now |
| --- | --- | --- |
| An append while another node has the file open | 0.04 ms | 2.1 ms |
| The rename of a directory that another node knows | 1 ms | 9 ms |

## Work for one delivery

One run of `NODE_COUNT=8 PREFILL=100000 counts`. The counts include background work. Every budget is missed.

| | Measured | Budget |
| --- | --- | --- |
| C1 instructions in the node | 454,000 | 100,000 |
| C2 allocations in the node | 641 | 50 |
| C3 bytes sent to the array | 19.5 kB | 8 kB |
| C4 sends in all processes: one mount; 8 mounts | 11.7; 10.0 | 8; 4 |
| C5 FUSE requests: one directory; a Maildir of mode 0700 | 19.6; 19.4 | 9; 14 |
| C6 bytes that the disk writes for a byte of mail | 2.0 | 1.25 |

## The first release

The remaining figures are of 618acc0, and have not been measured again. Its generator was root and kept the temporary
names, which makes a delivery cheaper.

![Throughput against nodes, and latency against load](plots/performance.svg)

### Against the baseline

`targets hot cold-start layouts`, alternating with the commit in `journal/baseline.md`. The second round
gave every minimum of both.

| Deliveries/s | Baseline | 618acc0 |
| --- | --- | --- |
| 64 nodes, one `tmp/` and one `new/` | 9,085 (5,891 to 9,790) | 21,810 (13,080 to 23,842) |
| The first 2 s of those directories | 1,460 (851 to 2,558) | 21,328 (13,073 to 23,814) |
| 8 nodes, no added latency, `hot` | 3,864 (2,650 to 4,814) | 6,904 (4,940 to 7,554) |
| The same, `spread` | 5,743 (3,497 to 6,263) | 7,563 (5,665 to 9,717) |
| The same, `race` | 2,514 (1,448 to 2,865) | 3,908 (3,117 to 4,773) |

### Targets

| | Measure and command | Target | Measured |
| --- | --- | --- | --- |
| T1 | 2 million entries, 2% racing. `targets large-directory` | 40,000/s for 10 minutes, p99 25 ms | **Missed.** 20,039/s (16,783 to 20,891) closed loop, for 6 s. For [10 minutes](#ten-minutes), 12,000/s with a p99 of 32 ms (12 to 231) |
| T2 | Mixed sizes, 4 consumers on each mount. `RATE=4000 targets mailboxes` | as T1 | **Missed.** 7,909/s (7,240 to 8,638) into 100,000 mailboxes, and 5,737/s (5,619 to 6,463) into one directory, with a backlog below 2,000. At 4,000/s into the mailboxes, p99 is 20 ms (14 to 21). Two runs of `targets ten-minutes-mailboxes` held that rate for 10 minutes, with a p99 of 23 and 25 ms and a backlog below 10 |
| T3 | [Concurrent renames](#concurrent-renames) | 120,000/s; p99 6 ms at 40,000/s | **Missed.** 23,527/s at best |
| T4 | Durable writes for a rename; flushes for a handoff of committed pages. The nodes' counters during T1 | 1; 0 | Met: 2.01 durable writes for each fsync and rename together, and no flush besides checkpoints |
| T5 | Longest stall at 10,000/s. `RATE=10000 targets node-kill node-pause lock-server-kill` | 3 s; no error; no healthy node fenced | Met at that load. Node killed: 1.90 s (1.84 to 1.98); paused: 1.93 s (1.88 to 1.93); lock server killed: 0.22 s (0.22 to 0.32). [p99 is normal](../docs/benchmark.md) after 4.6, 4.8 and 0.8 s. Partitions and power losses, on 8 separate machines at a lower load: 2.42 s (`journal/independent-review.md`) |
| T6 | 8 nodes against CephFS and GlusterFS; against ext4 | 20x; 2x | **Missed.** 7.8x to 13x; 1.5x to 1.9x. See [below](#other-filesystems) |
| T7 | 1 to 64 nodes. `targets nodes hot` | 85% of linear | **Missed.** 88% on 4 nodes, 82% on 16, 60% on 32 and 52% (31 to 57) on 64 |
| | An empty to a 33-million-entry directory; 1.2 to 100 million files. `scale`, on tmpfs, 4 mounts | within 15% | Met: 1,786/s (1,734 to 1,942) to 1,751/s (1,667 to 1,881); 1,767/s (1,737 to 1,947) to 1,786/s. 300 million files are extrapolated in `journal/scale.md` |
| T8 | Peak memory of a node; of a lock server. `targets ten-minutes`, `scale` | 256 MiB; 1 GiB | Met: 65 MiB (65 to 68) and 451 MiB (447 to 462) after 10 minutes of T1. At 100 million files, 79 MiB without the FUSE adapter, and 165 MiB (one run) |
| T9 | Listing 2.2 to 2.5 million entries. `workloads/listing 64 2000000 --rate 8000` | 2 s, first entry in 10 ms, writers lose under 10% | **Missed.** Idle, `ls -f` takes 1.9 s (1.7 to 2.4) and a bare `readdir` loop 1.2 s (0.8 to 1.4). At 8,000/s they take 6.1 s (3.1 to 6.4) and 4.0 s (2.1 to 4.5). The first entry takes 11 ms (10 to 13) and 35 ms (11 to 43), with the start of `ls`. The writers keep their rate, at a p99.9 of 156 ms (19 to 332) |
| T10 | mkfs of 20 TiB; mount; fsck of 100 million files. `scale`, on tmpfs (one run) | 5 s; 1 s; 1 million/s | Met: 0.04 s; 7 to 9 ms; 2.1 million/s |
| T11 | 64 nodes onto one name. `targets one-name` | 800/s | Met: 2,523/s (2,334 to 2,680); no node waits over 63 ms |
| T12 | Mail sizes up to 25 MB. `targets mail-sizes` | 80% of the disk | **Missed.** 8,790/s (8,495 to 8,862), and 457 MB/s (448 to 471), which is 36% of fio's sequential writes. p99 up to 64 KiB is 46 ms at that full load |

#### Ten minutes

`RATE=12000 targets ten-minutes` takes T1's directory from 2 to 9 million entries, through over 100
checkpoints of the array's log. No run had an error. The first three rows ran on another machine of the same kind.

| Rate held | p50, ms | p99 | p99.9 | Longest stall | p99 of each minute | Steal time |
| --- | --- | --- | --- | --- | --- | --- |
| 12,000/s | 6.0 | 12 | 655 | 72 | 10 to 11, then 655 and 238 | to 0.1% |
| 12,000/s | 6.1 | 32 | 573 | 60 | 10 to 14, but 95 and 573 | to 0.3% |
| 12,000/s | 8.1 | 231 | 672 | 78 | 16 to 672 | to 3.2% |
| 10,000/s | 5.1 | 11 | 108 | 140 | 9 to 14, but 108 | to 0.5% |

The slow minutes begin when the disk's writes are slower, usually in the ninth minute. The cause is
unknown. With 17 to 28% of steal time, 10,000/s is not held. `journal/delivery-cost.md` has more runs.

#### Concurrent renames

`RATE=6000 targets concurrent`, with 8 threads for each node. [Concurrent renames](concurrent-renames.md)
describes the methods.

| | T1's layout, deliveries/s | p99 at 6,000/s, ms | T2's mailboxes, with consumers that rename |
| --- | --- | --- | --- |
| Four mounts | 23,527 (22,951 to 24,747) | 8.0 (7.0 to 9.6) | 7,323 (5,690 to 7,584); the consumers fall behind |
| Preload library | 20,596 (17,734 to 24,128) | 8.7 (6.8 to 11.5) | 3,048 (2,600 to 5,060); they fall behind, and one run stalled for 2.1 s |

### Bottlenecks

- **CPU time (T1 to T3, T7, T12).** A delivery takes about 1.5 ms of it in all processes, and 40,000/s leaves
  0.8 ms. About 60% is in the kernel, for 14 FUSE requests and 10 network messages that each wake a
  thread on another vCPU. A consumed message takes about 4 ms, with 39 FUSE requests.
- **The kernel's serial section (T1, T6, T7).** A mount runs its creates and renames one at a time:
  five requests, a lock round trip and a flush. That takes 1.5 ms on an idle machine, and 3 to 4 ms when
  64 nodes share the CPUs.
- **The disk (T12).** Bodies up to 64 KiB are journaled, and the block server logs every small write,
  so the disk writes twice the bytes delivered.
- **One node's CPU (T9).** The reader starts after the scan, so that a fence cannot make it show a rename
  twice. The listing node shares its CPU with two others, and each `getdents` alternates with a rename of its mount.

`journal/delivery-cost.md` has the counts, and what each optimization gains alone. Locks on single names
and forwarding to the lock's holder were slower; see `journal/name-locks-and-forwarding.md`.

### Separate machines

Virtual machines with 2 vCPUs for each node, 4 for each of three lock servers and 8 for the array, 1.7 to
2.0 ms apart. Their speed varies by up to a factor of two. Each node runs
`DURATION=4 separate-machines ID COUNT NAME METHOD`, and `roofline` as the method measures the network.

| Nodes | `plain`: one mount | `mounts`: 8 | `preload` |
| --- | --- | --- | --- |
| 8 | 1,131 (1,073 to 1,183) | 5,476 (5,192 to 5,702) | 2,377 (2,176 to 2,533) |
| 32 | 3,929 (3,253 to 4,183) | 11,438 (11,289 to 12,219) | 7,880 (5,700 to 9,712) |
| 64 | 3,196 (2,899 to 5,314) | 8,093 (6,273 to 9,239) | 7,862 (6,359 to 9,509) |

| Roofline | Deliveries/s | Reached |
| --- | --- | --- |
| One mount: two round trips of 1.9 ms and a flush | 206 for each mount | 69%, 60% and 24% on 8, 32 and 64 nodes |
| The array's network: 17 kB and 3.2 packets for each delivery, at the costs measured on an earlier cluster | about 11,900 | 96% and 68% with 8 mounts on 32 and 64 nodes |

The longest delivery was at most 0.3 s with one mount. Why 64 nodes are
slower than 32 is not isolated. `journal/separate-machines.md` has the latencies, the packets and the start of new directories.

### Other filesystems

`scripts/compare-peers --duration 4 --repeats 3`: 8 mounts, no added flush latency, one disk, equal
durability. Medians, in deliveries a second, with 5% of steal time. On a machine whose ext4 made 4,400 to 4,900,
the ratio to it was 0.7x to 1.4x.

| | hot | spread | race | Errors |
| --- | --- | --- | --- | --- |
| tandemfs | 5,730 | 5,844 | 3,218 | none |
| CephFS | 357 | 443 | 252 | none |
| GlusterFS | 580 | 448 | 412 | ENOENT and ESTALE in `race` |
| Local ext4 | 3,340 | 3,070 | 2,150 | none |

### Other workloads

Single runs of `workloads/tree-commands` (27,402 entries) and `large-files 2048`, with no added flush
latency. The tree commands are bound by FUSE requests, because the kernel caches no name by default.

| | tandemfs | Local ext4 |
| --- | --- | --- |
| `cp -a` | 21.0 s | 4.3 s |
| `find` | 1.3 s | 0.07 s |
| `stat` of every entry | 4.3 s | 0.11 s |
| `diff -r` | 19.5 s | 0.8 s |
| `rm -rf` | 6.9 s | 1.2 s |
| Write 2 GiB in 1 MiB calls | 682 MiB/s | 1,307 MiB/s; fio 913 |
| Read it cold | 729 MiB/s | 3,807 MiB/s; fio 1,199 |
| Overwrite it | 624 MiB/s | 2,081 MiB/s |
| Write in 4 KiB calls | 116 MiB/s | 450 MiB/s |

## Between 8ce94b6 and the work on the hot path

As published by 552a023. The generator was unbound with 4 threads for each mount, and the directory started empty. Three runs of at most 6 s, alternating with 8ce94b6.

| Workload | Command | `continuous` | `stoppable` | 8ce94b6 |
| --- | --- | --- | --- | --- |
| 64 nodes, one `tmp/` and one `new/`, deliveries/s | `bench/targets hot` | 8,326 (7,624 to 9,622); p99 45 ms | 5,916 (5,147 to 6,039); p99 67 ms | 4,247 (3,842 to 4,478); p99 81 ms |
| The same with 8 mounts for each node | `CLUSTER_OPTIONS='--mounts-per-node 8' bench/targets hot` | 11,162 (10,428 to 11,642); p99 451 ms | 6,771 (6,525 to 6,978); p99 655 ms | 6,842 (6,663 to 7,462); p99 934 ms |
| 64 nodes onto one name, one thread each | `bench/targets one-name` | 2,541 (2,530 to 2,856); p99 36 ms | 1,902 (1,851 to 2,232); p99 44 ms | 1,476 (1,446 to 1,543); p99 57 ms |
| One writer, 4 KiB calls, MB/s | `dd if=/dev/zero of=FILE bs=4K count=2048 conv=fsync` | 3.4 (3.3 to 3.4) | 3.3 in each run | 1.7 in each run |
| One writer, 1 MiB calls, MB/s | `dd if=/dev/zero of=FILE bs=1M count=512 conv=fsync` | 193 (186 to 210) | 179 (169 to 218) | 164 (160 to 187) |

## Commit 59a3298

By [the current method](../docs/performance.md#method), with at most 1% of steal time. This commit let the kernel cache directories' attributes, which gave [wrong answers](bugs/331-late-attribute-timeout.md).
Commit 5874664, which did so too, delivered 297 messages a second through Postfix and 163 through LMTP.

Deliveries a second, and p99 in ms. An empty cell was not measured.

| Workload | Variables | `continuous` | `stoppable` | 8ce94b6 |
| --- | --- | --- | --- | --- |
| 64 nodes of 8 mounts, bound | | 28,930 (25,848 to 29,046); p99 42 (35 to 50) | 22,155 (21,115 to 23,157); p99 36 (34 to 38) | 11,086 (10,541 to 11,169); p99 68 (68 to 71) |
| The same, unbound | | 21,549 (19,738 to 21,893); p99 41 (40 to 46) | 16,417 (15,304 to 16,564); p99 51 (50 to 56) | 8,295 (8,210 to 8,428); p99 88 (88 to 90) |
| Bound, 2 million entries | `PREFILL=2000000` | 25,044 (24,656 to 28,454); p99 43 (36 to 74) | | |
| Bound, host names | `HOST_NAMES=1` | 36,012 (35,679 to 36,304); p99 25 | | |
| 64 nodes of one mount, bound | `MOUNT_COUNT=1 THREAD_COUNT=4` | 20,675 (20,586 to 20,749); p99 21 (21 to 22) | 13,477 (13,009 to 13,510); p99 32 (31 to 33) | 4,615 (4,535 to 4,674); p99 82 (80 to 83) |
| 16 nodes of one mount, bound, host names | The same, and `NODE_COUNT=16 HOST_NAMES=1` | 9,695 (9,520 to 9,862); p99 11 (10 to 11) | 6,929 (6,836 to 7,020); p99 13 | 1,468 (1,434 to 1,472); p99 55 (53 to 55) |
| The one call, 64 nodes of one mount, bound, host names | `MOUNT_COUNT=1 THREAD_COUNT=16 HOST_NAMES=1 BENCH_OPTIONS='--method put'` | 56,887 (52,854 to 57,834); p99 78 (74 to 85) | | |
| The same, open loop at 40,000/s | Also `--rate 40000` in `BENCH_OPTIONS` | 39,976 (39,958 to 39,978); p99 13 (11 to 17) | | |
| 64 nodes onto one name, unbound, for 4 s | `bench/targets one-name` | 3,090 (3,030 to 3,137); p99 31 (29 to 32) | | 1,646 (1,641 to 1,740); p99 51 (48 to 52) |

Microseconds for each delivery in these runs: 64 nodes, bound and `continuous` unless stated.

| Workload | Nodes | Generator | Block server | Lock servers | Machine idle, % |
| --- | --- | --- | --- | --- | --- |
| 8 mounts | 435 (429 to 436) | 176 (173 to 178) | 122 (120 to 127) | 61 (59 to 62) | 28 (27 to 34) |
| 8 mounts, unbound | 807 (792 to 879) | 265 (263 to 284) | 239 (229 to 259) | 97 (94 to 104) | 4 (3 to 5) |
| 8 mounts, 2 million entries | 470 (446 to 502) | 187 (183 to 203) | 129 (125 to 142) | 71 (68 to 75) | 27 (26 to 31) |
| 8 mounts, host names | 310 (303 to 314) | 160 (154 to 162) | 103 (102 to 103) | 16 (15 to 16) | 33 (32 to 33) |
| 8 mounts, `stoppable` | 661 (643 to 693) | 225 (223 to 238) | 194 (188 to 199) | 71 (69 to 73) | 19 (17 to 19) |
| 8 mounts, 8ce94b6 | 1,541 (1,533 to 1,622) | 309 (297 to 322) | 525 (518 to 550) | 103 (101 to 105) | 13 (12 to 13) |
| One mount | 506 (497 to 511) | 170 (167 to 172) | 197 (192 to 199) | 86 (82 to 86) | 37 (37 to 38) |
| One mount, 8ce94b6 | 2,249 (2,213 to 2,310) | 1,247 (1,236 to 1,268) | 1,132 (1,111 to 1,150) | 172 (168 to 180) | 29 |
| The one call, closed loop | 60 (58 to 64) | 22 (21 to 23) | 61 (60 to 61) | 9 | 72 (72 to 74) |

## Commit bdefca2

By the same method, alternating with 8ce94b6. Steal time was up to 4% in the first round, which gave most of the minimums, and below 1% in the others.

| Workload | Variables | `continuous` | `stoppable` | 8ce94b6 |
| --- | --- | --- | --- | --- |
| 64 nodes of 8 mounts, bound | | 33,613 (26,137 to 34,006); p99 34 (33 to 43) | 24,754 (22,383 to 24,973); p99 42 (41 to 46) | 10,909 (7,257 to 10,955); p99 71 (69 to 108) |
| The same, unbound | | 23,055 (21,609 to 24,377); p99 39 (36 to 39) | | 8,223 (6,240 to 8,368); p99 90 (89 to 119) |
| Bound, 2 million entries | `PREFILL=2000000` | 26,248 (24,578 to 29,058); p99 47 (37 to 64) | | |
| Bound, host names | `HOST_NAMES=1` | 39,417 (31,865 to 39,559); p99 28 (27 to 42) | 28,852 (28,144 to 29,115); p99 38 (37 to 40) | |
| 64 nodes of one mount, bound | `MOUNT_COUNT=1 THREAD_COUNT=4` | 20,049 (18,985 to 20,599); p99 22 (21 to 25) | 16,064 (15,851 to 16,216); p99 25 | 4,556 (3,601 to 4,582); p99 82 (82 to 100) |
| The one call, 64 nodes of one mount, bound, host names | `MOUNT_COUNT=1 THREAD_COUNT=16 HOST_NAMES=1 BENCH_OPTIONS='--method put'` | 92,623 (87,964 to 97,077); p99 38 (38 to 52) | | |
| The same, open loop at 40,000/s | Also `--rate 40000` in `BENCH_OPTIONS` | 39,964 (39,957 to 39,978); p99 5.4 (4.5 to 129) | | |
| 64 nodes onto one name, unbound, for 4 s | `bench/targets one-name` | 4,647 (4,606 to 4,826); p99 21 (20 to 21) | | 1,665 (1,428 to 1,695); p99 49 (48 to 56) |

| Workload | Nodes | Generator | Block server | Lock servers | Machine idle, % |
| --- | --- | --- | --- | --- | --- |
| 8 mounts | 454 (440 to 547) | 194 (190 to 226) | 103 (98 to 115) | 54 (54 to 66) | 16 (14 to 19) |
| 8 mounts, unbound | 814 (798 to 865) | 280 (267 to 305) | 141 (135 to 149) | 83 (76 to 84) | 2 (2 to 3) |
| 8 mounts, 2 million entries | 525 (515 to 540) | 218 (215 to 227) | 109 (109 to 110) | 68 (68 to 73) | 23 (15 to 25) |
| 8 mounts, host names | 368 (361 to 399) | 185 (183 to 202) | 88 (87 to 89) | 17 (16 to 20) | 18 (17 to 27) |
| 8 mounts, `stoppable` | 676 (658 to 727) | 219 (213 to 234) | 174 (165 to 177) | 64 (63 to 67) | 13 (11 to 14) |
| 8 mounts, 8ce94b6 | 1,582 (1,564 to 2,024) | 308 (306 to 376) | 526 (525 to 649) | 106 (104 to 139) | 13 (12 to 21) |
| One mount | 593 (575 to 606) | 213 (204 to 219) | 190 (187 to 192) | 85 (83 to 86) | 31 (31 to 33) |
| One mount, 8ce94b6 | 2,269 (2,265 to 2,684) | 1,275 (1,254 to 1,302) | 1,132 (1,127 to 1,281) | 177 (171 to 211) | 30 (29 to 35) |
| The one call, closed loop | 70 (70 to 76) | 22 (21 to 23) | 44 (43 to 45) | 11 | 56 (55 to 59) |

Mail servers on that commit, with senders that were threads of one process:

| Messages a second | tandemfs | ext4 | FUSE requests; commits for each |
| --- | --- | --- | --- |
| Postfix `virtual`, 16 sessions | 253 (159 to 280) | 693 | 65; 15 |
| The same, until 95% are delivered | 417 (296 to 543) | 674 | |
| Dovecot LMTP, 16 sessions | 128 (121 to 147) | 398 | 343; 16 |

The next rates are of commit 5874664, which also cached directories' attributes and sent up to half fewer requests. It made 297, 630 and 163 in the rows above, so expect lower rates here too.
The request counts are without that cache.

| Messages or files a second, 5874664 | tandemfs | ext4 | FUSE requests; commits for each |
| --- | --- | --- | --- |
| Dovecot LMTP, one session | 45 | 70 | 337; 17 |
| Postfix, 10 MiB | 0.3 | 4.6 | 2,620; 2,568 |
| `SELECT` of new messages | 671 | 16,900 | 20; 1 |
| `FETCH` | 574 | 4,030 | 44; 0 |
| `STORE`, one command for each | 96 | 1,450 | 169; 6 |
| `EXPUNGE` | 690 | 16,900 | 12; 1 |
| `cp -a`; `rsync -a`; `tar x` | 140; 99; 62 | 1,450; 1,320; 2,360 | 18, 38 and 26; 6, 8 and 15 |
| `ls -lR`; `grep -r` | 1,790; 1,380 | 32,100; 13,400 | 23 and 11; 0 |
| `rm -rf` | 499 | 10,500 | 7; 1 |

## From bdefca2 to 2535068e

[The current figures](../docs/performance.md#deliveries) are from another machine of the same kind, with more steal time. The two commits did not alternate, so only large differences count.

- **2 million entries** rose from 26,200 to 30,400 a second, and are no longer slower than 50,000 within the noise. See [large directories](large-directories.md).
- **The median with 50,000 entries fell** from 33,600 to 28,700. The best run rose from 34,000 to 34,700, and one of the slower two had 4% of steal time. The other had none, but a node took 541 µs instead of 440, and all other rows of that round were slow too.
- **The preload library** doubled, by [its cached mount table](one-path.md#the-mount-table).
- **The one call** rose from 92,600 to 107,200. **Its p99 at 40,000 a second became worse:** 19, 35 and 99 ms, against 4.5, 5.4 and 129. Each run had a stall of 70 ms or more.
  The guess was that allocations now wait longer for the image's direct writes. [Reverting that change](commit-stages.md#the-remedy-gained-nothing) made no difference beyond the noise, so the cause is open.

The filter that shortened this output removed the first digit of a p99 between 90 and 100 ms. The four such values were restored from their p50 and p99.9.
