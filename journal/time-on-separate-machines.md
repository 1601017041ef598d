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

## The second table

Commit 1a3b16b on another cluster of the same size, with slower processors. Its array echoed 25,453, 19,240 and 8,827 requests a second of 64 bytes, 4 KiB and 32 KiB, so the limits
are 7,700 a second with unshared packets and 43,000 with perfectly shared ones. That commit has no cache of attributes, and still has [the callers' entry timeouts](entry-timeouts.md).

| 8 mounts of 2 threads, 2 million entries, one run each | One host name | Then with host names, after 5 s of warm-up |
| --- | --- | --- |
| 103,424 deliveries, s; the limit with unshared and with shared packets | 20.0; 13.4 and 2.4 | 9.8; 13.4 and 2.4 |
| Half; 90%; all of the nodes had finished, s | 18.9; 19.2; 20.0 | 6.7; 9.6; 9.8 |
| p50 and p99, ms | 145; 696 | 28; 680 |
| **Mean latency, ms** | **181.9** | **70.9** |
| Computing, and waiting for a CPU or for the node | 2.8 | 4.9 |
| Cluster locks, and the count of waits | 73.8, 2.8 | 6.1, 0.2 |
| The kernel's locks: the mount's other thread | 71.8 | 26.9 |
| Journal writes: in the network; in the block server; delayed to share a record | 21.1; 4.0; 6.4 | 10.5; 3.6; 2.5 |
| Page reads and other waits | 2.0 | 16.4 |
| Records for a delivery | 1.7 | 0.9 |
| Steal time of the last seven nodes, % | 9 | 0 |

In the first run, most nodes found one lock server slow, and it [handed its shards over](faults-at-the-peak.md#a-slow-lock-server) for 10 s. The other two then carried all of a load that their tunnels
already limited. In the second, the last nodes had 35 ms of other waits against 6 for the first, presumably for the splits that give each host its buckets in a full directory.

### Beside 8ce94b6

Both builds had their own volume and servers on the same machines, and today's generator. Closed loops of 5 s after 5 s of warm-up alternated, each variant in its own directory that started empty.

| Three runs each | Deliveries/s | p99, ms | Longest, s | Packets: array; lock servers | kB to the array |
| --- | --- | --- | --- | --- | --- |
| 8ce94b6 | 2,004; 1,798; 2,133 | 688; 901; 598 | 0.8; 1.2; 0.7 | 19.5; 12.1 | 16.2 |
| `continuous` | 7,913; 4,708; 7,563 | 360; 2,556; 1,950 | 1.3; **7.4; 4.6** | 4.3; 6.8 | 7.4 |
| `continuous`, host names | 17,632; 20,820; 21,556 | 197; 95; 90 | 0.7; 0.4; 0.1 | 1.1; 0.7 | 6.4 |
| `stoppable`, host names | 7,849; 7,879; 7,558 | 225; 199; 184 | 0.4; 0.5; 0.3 | 4.5; 1.4 | 6.7 |

- **With host names, nodes share packets:** 0.4 records for a delivery, and 2.7 times the limit of unshared ones. That is half of what perfect sharing allows. Pacing was not switched off in these runs, so its gain by itself is known only [behind an emulated link](commit-pacing.md).
- **With one host name, the lock servers' packets are the limit,** and the rate is no higher than in the first table.
- **With `stoppable`, pings are:** they take the array from 1.1 packets to 4.5, and the rate to 38%.

### A load that returns after a pause

The long latencies above are no fault of a machine. Four more runs with one host name separated the cause:

| The directory | Deliveries/s | p99, ms | Longest, s |
| --- | --- | --- | --- |
| Idle for two minutes | 8,650 | 1,098 | 3.2 |
| The same, used a moment ago | 10,152 | 238 | 0.6 |
| New | 10,010 | 244 | 0.5 |
| That one, idle for 15 s more | 8,598 | 1,196 | 3.2 |

These are of the sixth to tenth second of the load, and no lock server handed over. The first guess, the eviction of locks behind a slow link, was wrong: its counter stayed below 1 in 1,000 deliveries.
The second is that each run's listing of a quiet `tmp/` starts merges, which leave a few wide buckets with long queues. The simulator does not confirm it: with 64 nodes of 8 mounts, a round trip of 8 ms and pauses of 14 to 30 s,
the longest delivery took 0.7 s. It models neither the nodes' restart between runs, nor a round trip that grows from 2 to 10 ms with the load. The pause turned out to be irrelevant: [the buckets of `new/` filled up together](bugs/450-index-convoy.md).

## What stands in the way

The array's and the lock servers' machines pay 26 to 39 µs for a small request, whatever the filesystem does. So the rate follows the packets: the best row has 1.8 for a delivery, and the worst 32.
One host name needs two lock round trips, and `stoppable` seven pings, of which concurrent calls share only a part. [They now share more](shared-pings.md).

## Third question

The simulator now charges the servers' machines for each packet (26 and 40 µs) and restarts the nodes. The returning load still had at most 0.53 s in six runs. 32 node processes on one busy machine,
whose kernel cannot delay packets, had 1.9 s with and without the pause, and were short of CPU throughout.

Which lock do the deliveries of 3 to 7 s wait for, and does a fix remove them? The stall was seen only with 64 machines for the nodes and four for the servers, so the cluster is the same as above.

They wait for [one index page](bugs/450-index-convoy.md). Does the fix hold on the same kind of cluster, and does a [saturated lock server](bugs/451-handover-under-saturation.md) keep its shards there?
Those entries have the results: the longest delivery fell from between 4.1 and 7.5 s to between 0.7 and 1.3 s, after a second fix.
