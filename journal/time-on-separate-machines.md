# Where the time goes on separate machines

## Question

On one machine, 64 nodes share 24 CPUs, so a wait for a CPU hides every other wait. [The last run on separate machines](separate-machines.md)
came before one flush, deltas and batches, when a delivery sent 17 kB to the array instead of 7.

With a CPU for each node and a real network, what limits 64 nodes that deliver into 2 million entries, and how far is that from the network's roofline?
The smallest cluster that answers it has 64 machines for the nodes, three for the lock servers and one for the array.

## Set-up

Commit f902b12, `continuous`, a 1 ms flush, Linux 7.3. Each node has a virtual machine of one vCPU, each lock server one of 2, and the array one of 8. Traffic passes through
a single-threaded tunnel on each machine, and the host's load varied: the array's machine lost 1 to 46% of its time to steal. All nodes share one host name, and no renames race,
because the generators of a group cannot verify races.

```sh
RUN_COUNT=1 bench/separate-machines $ID 64 roofline-1 roofline
RUN_COUNT=1 TIME_PROFILE=1 COUNT=200 bench/separate-machines $ID 64 profile-1 mounts --prefill 2000000
RUN_COUNT=1 TIME_PROFILE=1 COUNT=1000 bench/separate-machines $ID 64 profile-2 plain
```

## The limit

| Measured at the array's machine, on 256 connections | Echoes/s | Idle round trip, ms |
| --- | --- | --- |
| 64 bytes | 38,441 | 2.2 |
| 4 KiB | 19,306 | 1.9 |
| 32 KiB | 12,188 | 2.8 |

A delivery needs three durable writes, one of them with 4 KiB. Unshared, that is two small echoes and one of 4 KiB, or 104 µs of the array's tunnel: **9,600 a second**.
If a node's 16 threads shared packets perfectly, only the 7.2 kB of a delivery would count, at 2.5 ns a byte in the echoes of 32 KiB: **55,000 a second**.
One mount's serial section has a round trip and a flush, 3.2 ms, which allows **20,000 a second** on 64 nodes.

## The first table

One run each. Every delivery was verified through another machine.

| | 8 mounts of 2 threads | The same, next run | One mount of 4 threads |
| --- | --- | --- | --- |
| Deliveries; seconds | 103,424; 14.9 | 103,424; 16.9 | 64,256; 26.0 |
| The limit, s: unshared packets; shared | 10.8; 1.9 | 10.8; 1.9 | 6.7; 3.2 |
| Half; 90%; all of the nodes had finished, s | 10.6; 11.4; 14.9 | 13.6; 14.3; 16.9 | 13.8; 20.4; 26.0 |
| p50 and p99, ms: delivery | 88; 373 | 109; 426 | 54; 152 |
| create | 35; 223 | 41; 221 | 23; 78 |
| write | 9; 34 | 20; 111 | 5; 15 |
| rename | 34; 225 | 39; 236 | 25; 83 |
| **Mean latency, ms** | **105.5** | **135.2** | **59.4** |
| Computing: generator and node | 1.0 | 0.9 | 1.4 |
| The generator waits for a CPU | 0.8 | 0.9 | 0.6 |
| Cluster locks, and the count of waits | 34.8, 2.7 | 15.9, 2.3 | 8.4, 2.3 |
| Journal writes: in the network | 25.7 | 46.6 | 12.1 |
| in the block server, with 3.0 of flushes | 4.6 | 27.3 | 3.8 |
| Page reads | 0.1 | 3.4 | 1.1 |
| The kernel's locks, and the remainder | 37.4 | 37.9 | 30.9 |
| Busy, %: a node; the two block loops; the lock servers | 8; 34; 21 to 26 | 7; 28; 16 to 21 | 4; 23; 9 to 15 |
| Steal time of the first; the middle; the last seven nodes, % | 1; 4; 42 | 1; 4; 41 | 2; 3; 37 |

Two closed loops of 5 s between these made 12,859 and 8,278 a second. A node sent 4.5 and 6.0 packets for a delivery.

- **The machines wait for the network.** Computing is 1% of a delivery. A journal write spends 9 to 16 ms in it against an idle round trip of 2, so the queue is at the array's tunnel.
  Up to the 90%, the rate is that of unshared packets. Only fewer packets can raise it.
- **Lock round trips are a third,** and the lock servers' machines were 50 to 75% busy, mostly with their tunnels. After a verification, whose listings leave shared locks on the buckets, revocations rose from 0.2 to 1.2 for a delivery.
- **The remainder is the serial section.** It is about the lock waits and one journal write, and with one mount it is larger still, so it is presumably the wait of a mount's other threads behind a rename. The profile's sampling attributes it to the node, which was 8% busy.
- **The long tail, 15 to 24% of the time, is slower machines:** the last seven lost 40% of their CPU to the host. A fixed count for each node cannot move their work. A load balancer in front of the mail servers does.

## Second question

Nodes now delay their records while writes queue at the array, and gained 47% behind an emulated link. Does that hold on a real network, what do host names add,
and how does the result compare with 8ce94b6 on the same machines?
