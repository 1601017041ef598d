# Separate machines

## Performance

### Set-up and roofline

Each node has a virtual machine of 2 vCPUs, each of three lock servers one of 4, and the block server
one of 8, with the image on its ext4 disk and `flush_latency = "1ms"`. Traffic passes through tunnels
that use those vCPUs, and both the network and the processors vary by up to a factor of two between
clusters and over minutes. One `tandemfs bench --group` generator runs on each node. Every delivery
was verified through another machine, with no error.

| Limit | Measured, median (range) of three | Deliveries/s |
| --- | --- | --- |
| Round trip, 64 bytes, `sockperf ping-pong` | 1.7 ms (1.7 to 2.2) | |
| One mount's serial section: 3 round trips and the flush | 6.1 ms | 164 a mount, 10,500 on 64 |
| Requests that the array's machine answers on 256 connections | 22,100/s (19,800 to 22,100) of 4 KiB; 27,300/s of 64 bytes | 4,400 at 5 unbatched requests each |
| 4 KiB write and `fdatasync` on its disk | 0.17 ms (0.16 to 0.18) | |

### Results

Commit 9ced41e, closed loop, 4 KiB with fsync, one `tmp/` and one `new/`. The directories had been in
use for 25 s, and `tmp/` held 12,800 other files, so that its buckets did not merge between runs.
Medians and ranges of three runs of 4 s, in deliveries a second, and the median p99 in ms.

| Nodes | One mount, 4 threads | 8 mounts, 2 threads each | Preload, 16 threads | Two-phase, 16 threads |
| --- | --- | --- | --- | --- |
| 8 | 551 (547 to 602); 95 | 4,018 (3,879 to 4,479); 78 | 2,980 (2,923 to 3,169); 85 | 1,325 (1,263 to 1,423); 168 |
| 32 | 2,195 (2,053 to 2,264); 122 | 6,355 (5,537 to 6,439); 219 | 6,146 (5,869 to 6,594); 266 | 4,023 (3,829 to 4,205); 236 |
| 64 | 3,386 (3,095 to 3,388); 152 | 3,868 (2,233 to 5,167); 1,737 | 2,410 (246 to 4,368); 2,884 | 4,601 (4,428 to 5,050); 389 |

| Packets for each delivery, in and out, with TCP's acknowledgements | Array | Lock servers |
| --- | --- | --- |
| 64 nodes, one mount | 7.9 | 11.6 |
| 32 nodes, 8 mounts | 4.0 | 8.5 |

A delivery is 2.0 durable writes, 2.6 plain writes, 3.7 lock requests, 2.9 releases and 0.7
revocations. Requests are batched only when they arise together, which concurrency on a node provides.

### What limits it

**One mount: round trips.** A mount makes 53 to 69 deliveries a second, 32% to 42% of the roofline. The
serial section takes 14 to 19 ms, not 6. The breakdown was not measured.

**Concurrent renames on 32 nodes: probably the array's machine.** It moves 25,000 packets and 140 MB a
second, with half of its vCPUs busy.

**Concurrent renames on 64 nodes: a convoy at the directory's root. This is open.** Seconds alternate
between 3,000 and 70 deliveries. `simulate-deliveries` shows the same with 16 mounts a node, and all
its lock waits are then for roots. If a write window is not renewed within its last 250 ms, every node
asks for the root exclusively, in a transaction that also waits for the other directory. Serving
64 such requests takes longer than the window lasts, so it ends again. Renewing in a transaction of its
own, which first reads the root shared, has not been tried.

**A new shared directory starts slowly.** A handoff of its only page takes 11 ms, so one turn of the
queue of 64 nodes takes 0.7 s, and the split needed many turns. The first guess had been packets.

| 64 nodes | Deliveries in each of the first seconds |
| --- | --- |
| Machines, 4b12d8c | 0, 1, 8, 48, 132, 314, 20, 866, 431, 332 |
| Machines, 9ced41e: pages claimed first, 16 ways | 0, 38, 307, 1,248, 1,032, 1,768, 2,557, 2,354, 2,501, 3,164 |
| Simulated with a round trip of 3 ms, 4b12d8c | 6, 2, 3, 6, 24, 171, 108, 35, 164, 717 |
| Simulated: the root split 128 ways below 32 index pages, then 32 ways | 6, 4, 49, 1,146, 2,247, 3,287, 4,118, 4,941, 5,322, 5,494 |

The last was not kept: it costs 640 KiB for each contended mailbox, and failed 2 of 300 seeds.

Still to batch, in order: home writes with the next journal write, releases with the next request to
the same server, and the requests for a rename's two buckets.

## The deployment guide

It was followed on six fresh machines with the package of d173e57: the offline installation, a block
server, three lock servers, two nodes by command and one by fstab, the benchmark, an ordered stop, fsck
and removal. No step was wrong. The machines had no running systemd, so the `systemctl` lines were
replaced by the commands of the guide's last section.

## The history checker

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
