# What a delivery costs, and why 64 mounts reach 20,000 a second

The sections up to [the second round](#second-round-from-10000-to-15000) describe the system at 10,000.

## Roofline

| Limit | Arithmetic | Deliveries/s |
| --- | --- | --- |
| The kernel's serial section | 1.0 ms flush and 5 FUSE requests; one idle mount reaches 600 to 690 | 38,000 to 44,000 on 64 mounts |
| CPU | 32 vCPUs; 0.8 ms for each delivery at the target | 16,000 to 20,000 at the measured 1.6 to 2 ms |
| The disk | The block server's load test carried a quarter of the target at a median of 1.25 to 6 ms | see `block-server-durability.md` |

## Counts

For each delivery, from the daemons' counters over two seconds of the `hot` layout on 64 nodes:

| | Count | Design minimum |
| --- | --- | --- |
| FUSE requests | 14.0 | 14 at this path depth; 8 if the kernel cached directories |
| Durable writes | 2.0 | 2 |
| Plain writes | 2.3 | 2 and a batched share |
| Lock requests | 3.5 | 2, and 1 batched for the new inode |
| Revocations | 0.34 | 0 |
| Index lookups after a stale hint | 0.15 | 0 |
| Bytes written to the array | 22,000 | |
| `send`, `recv`, `epoll_wait` in all daemons | 14, 13, 19 | |
| Context switches on the machine | about 45 | |

The counts are near the design's. The wrong guess was the price of each: we expected 10 to 20 µs for
a wakeup and measured about 45 µs for each context switch. Sending the interrupt to an idle vCPU
and finishing the switch are 20% of all samples. The user-space profile is flat, with no function
above 1%, as it would be if every wakeup started with cold caches. A third of the CPU time is idle
while 50 tasks are runnable, and waits in the run queues stretch the serial section from 1.5 ms to
5 ms or more.

## Tried

64 nodes, `hot`, single runs beside a default run on the same machine where one is given.

| Change | Result | Kept |
| --- | --- | --- |
| Pin each node and its load threads to one vCPU, with `taskset` | 9,474 to 12,344/s; the generator's CPU halves | No: it helps only when nodes share a machine |
| The same, with the servers on 8 vCPUs of their own and 48 nodes | 12,861/s | No |
| Transparent huge pages for the heap | 10,850 to 11,478/s | No: within the noise |
| The image on tmpfs | 9,474 to 11,347/s | The disk is not the first limit |
| A LIFO pool of coroutine frames | The allocator fell from 3.7% to 2.2% of samples; no change in the rate | No, until [later](fuse-dispatch.md) |
| An entry timeout of 1 s for directories, unsafely | 10,093 to 9,828/s; the generator's CPU fell from 398 to 308 µs | No |

The last result was the surprise. It removes six of 14 requests, but none from the serial section,
so the rate is bound by latency under load and not by total CPU time. Making it safe is also hard:
the kernel starts the timeout when the caller processes the reply, which may be arbitrarily late,
and jiffies stop while a virtual machine is paused.

## Where the time goes

With four nodes, the servers and the generator all on one CPU and the image on tmpfs, a delivery
costs about 1.05 ms: 590 µs in the node, 200 in the block server, 90 in the lock server and 180 in
the generator. The same test gave 2.6 ms on a disk while the host was busy. A node executes about
540,000 instructions and 780 allocations for each delivery under callgrind.

| On one CPU, three runs | Node CPU for each delivery, µs |
| --- | --- |
| Default (mimalloc) | 555, 589, 595 |
| jemalloc | 536, 564, 596 |
| tcmalloc | 440, 530, 531 |
| Huge pages for the heap | 467, 524, 592 |
| No address randomization (`setarch -R`) | 341, 353, 407 |

The last row suggests that processes with different addresses evict each other's branch predictions.
We expected the same 40% on 64 nodes, and got 2%. There the limit is latency: with pinning, 40 to
55% of the CPU time is idle. The serial section has 21 wakeups, 7 in the create and 14 in the rename.
Timers in the node showed 1.7 to 2.3 ms for a journal write of 1 ms, and 0.5 to 1 ms for an
uncontended lock. Waits behind other nodes added 0.4 to 0.7 ms for each delivery.

| 64 nodes, single runs on one machine; each row has no address randomization | Deliveries/s |
| --- | --- |
| Nothing else (10,049 with randomization) | 10,280 |
| Each node and its load pinned to one vCPU | 12,491 |
| All processes in one session, and so in one scheduling group | 10,660 |
| One session, polling for 50 µs with `sched_yield` | 11,568 |
| One session, polling for 1 ms | 14,582 |
| One session, polling for 1 ms, pinned | 15,796 |
| One session, pinned, nodes in `SCHED_BATCH` | 14,477 |
| One session, pinned, 3 block threads and one lock server | 7,290 |
| One session, image on tmpfs | 13,353 |

Polling gains up to 40%, because a halted vCPU is slow to wake; a second pair of runs gained 18%. It
is not the default. `sched_yield` gives way only within a scheduling group, and daemons normally have
one each: then polling cut 11,667 a second to 3,319. It would do the same to a busy server's own
programs. Pinning and shared addresses help only nodes that share a machine, and were not kept.

Concurrent renames (`concurrent-renames.md`) remove the latency limit and meet the CPU limit at about
14,000 a second.

## Second round: from 10,000 to 15,000

### The servers were waiting for a CPU

We had read the idle third of the CPUs as slow wakeups. `perf sched latency` showed something else: a block
loop waited 0.35 ms in a run queue for each wakeup, and other threads 0.11 ms, while 43% of the CPU time was
idle. This kernel packs wakeups onto busy CPUs, and a server's delay is in the serial section of every node.

| 64 nodes, single runs of 2 or 3 s on a running cluster | Deliveries/s |
| --- | --- |
| Default | 8,112 to 8,626 |
| A slice of 100 µs (`sched_runtime`) for the servers; for the nodes too | 7,647; 7,998 |
| The servers' scheduling groups at nice -20 | 10,788 |
| `SCHED_RR` for the block server alone; for the lock servers alone | 7,900; 10,669 |
| **`SCHED_RR` for both** | 12,011; 11,885 |
| For the nodes too | 7,591 |
| For both, with the nodes in `SCHED_BATCH`; at nice 19 | 10,807; 8,013 |
| **For both, with each node bound to a CPU** | 14,956 |
| The same, with the generator bound too | 17,556; in a later trial 14,413 against 16,105 |

Binding gained nothing on 1, 4 and 16 nodes, and sets of 2 or 4 CPUs were worse than one. Eight lock servers
were slower than three, 13,512 against 14,923, because fewer messages share a packet.

Binding the nodes to all CPUs was a mistake. A real-time server stays on its CPU, and the nodes there waited
up to 0.5 s. `cluster up` now gives the servers a third of the CPUs to themselves. Medians of three:

| CPUs for the servers | Deliveries/s | p99, ms | Longest delivery, ms |
| --- | --- | --- | --- |
| Any of the 32 | 15,007 | 55 | 459 |
| 6 | 12,747 | 37 | 65 |
| 8 | 14,312 | 33 | 49 |
| **10** | 15,508 | 31 | 57 |

Both changes matter only where servers and nodes share a machine, as in the reference set-up.

### What each change gains alone

Six clusters were up at once, so all rates suffer from first writes to memory. Three rounds, with cached
directory entries and with the nodes bound to all CPUs.

| Turned off | Deliveries/s | Verdict |
| --- | --- | --- |
| Nothing | 12,208; 13,856; 14,805 | |
| `server_priority` | 7,346; 5,727; 7,679 | Half the rate, once the nodes are bound |
| Binding | 9,818; 10,014; 10,033 | A quarter |
| `rename_prediction` | 11,228; 11,856; 13,788 | 7 to 14%; 12% in the simulator, which has no CPU limit |
| `directory_entries` | 11,140; 13,247; 14,285 | 4 to 9%; 12% once the CPUs were divided. Now off: `directory-entries.md` |
| `deferred_return` | 12,659; 11,360; 15,369 | Nothing measurable here. It saves packets: `separate-machines.md` |
| The disk, by tmpfs | 17,854; 16,678; 17,943 | |

**Prediction** fetches the target's bucket when the temporary file is created, where recent renames kept
the name. The maildir convention and the benchmark do. Programs that give the delivered file another name,
as Postfix and Dovecot do, gain nothing. The fetch is a read-only transaction, so it also repairs stale index
hints, whose lookups fell from 0.15 to under 0.01 for each delivery.

**Deferred returns** need no timer. The lock simply stays cached until the node next sends a request to that
server, so a revocation treats it like any other. A timer would have cost the wakeup that the batching saves.

**Visibility for each name** is in `concurrent-renames.md`, and the block server's share in
`block-server-durability.md`.

### Polling, made safe

Polling had collapsed under load, so a node now polls for 150 µs only while `/proc/loadavg` shows at most half
as many runnable threads as it has CPUs. A rule based on how often a poll succeeds was rejected on paper: a
saturated node always succeeds. Single runs on a machine with other work:

| Polling, µs | `diff -r` of 1,178 entries, s | 1 node | 8 nodes, no added latency | 16 nodes |
| --- | --- | --- | --- | --- |
| 0 | 1.51 | 528 | 3,711 | 5,558 |
| 60 | 0.59 | 539 | 3,050 | 6,089 |
| **150** | 0.62 | 620 | 4,165 | 5,692 |
| 400 | 0.66 | 598 | 4,292 | 5,213 |

### The node's CPU time

The generator's CPU time for each delivery follows the host's noise, so the node's is given as a multiple of it.
Medians of three on 64 nodes.

| Variant | Node / generator | Kept |
| --- | --- | --- |
| mimalloc | 3.06 | |
| No coroutine for a cached lock or page, and ThinLTO | 2.91 | The first |
| The same with huge pages for the heap | 2.81 | No |
| The same with jemalloc and huge pages | 2.64 | No |
| **The same with tcmalloc** | 2.62 | Yes: it reuses the block that was freed last |
| A later commit | 2.88 | |
| With ThinLTO | 2.80 | No: within the noise |
| With ThinLTO and a profile of the same load | 2.61 | No: 0 to 8% more deliveries, for a build that must run a cluster |
| With `-Os` | 2.97 | No |
| Without address randomization | 2.75 | No |

Keeping every vCPU out of its halt state with idle-priority loops changed nothing: 18,355 against 18,161.

### Counts that did not add up

The profile stayed flat, so we compared each count with a model instead. 256 deliveries in 4,096 buckets should
collide in 4% of cases, but there were 0.37 revocations for each delivery, and half of the buckets were not
returned with a later request. Counters by the state of the revoked lock showed that deferred locks stayed for
50 ms on average, not 20.

The cause was a bug. The home write of a deferred bucket went out with the next record, which was the rename's
own. For `tmp/`, the create's image was ready by then, so that one was written, and the rename's waited 200 ms for
the background writer. That is why `deferred_return` had gained nothing above.

| 64 nodes, `hot`, 2% racing; each row adds to the one above | Sends for each delivery | Revocations | Deliveries/s, three alternating runs |
| --- | --- | --- | --- |
| Before | 12.0 to 12.2 | 0.42 to 0.55 | 14,543; 14,943; 15,470 |
| The home write waits for the rename's record | 10.6 | 0.31 to 0.33 | 14,071; 14,311; 16,751 |
| Defer up to a contention level of 48, not 16 | 9.8 to 10.0 | 0.34 to 0.38 | 15,032; 15,419; 15,664 |
| Up to 16,384 buckets, not 4,096 | 9.5 | 0.25 | 16,306; 16,378; 16,703 |

The counts are from other runs, beside other work. Always deferring saved no further send, and lost 6% on 16 raced
names in the simulator. Only creates may split a directory to 16,384 buckets, because a consumer pays for each
bucket of `new/` in every listing. In that form, and after faster splits had been added, the last two rows together
cut the sends from 10.5 to 9.6. The rate was 14,889 (12,259 to 16,750) against 14,136 (11,068 to 15,994) in five
runs on a busy host, so the counts are the better evidence.

A delivery also computed 38 name hashes, and decoded and encoded a whole bucket to change one entry: 29,000 of its
486,000 instructions under callgrind. A lookup or rename now hashes each name once and a create twice, and each edits the bucket in place. That is too
little to show in the rate.

### Ten minutes

Short runs had hidden how much the host decides. `bench/targets ten-minutes` therefore prints the steal time and the
disk's write time beside each minute. `released-figures.md` has the runs of the final code.

| Commit, rate | Steal time | Result |
| --- | --- | --- |
| Before 659d050, 9,000/s | 29% | Not held: 5,490/s. Short closed loops made 2,575 to 14,002/s at 8 to 26% |
| 659d050, 10,000/s | To 1%, then to 7% | Held for 490 s, then 8,000/s |
| 41d40e2, 10,000/s | 17 to 28% for 4 minutes | 6,900 to 9,700/s then; the queue emptied two minutes later |
| The same, twice | To 0.1% | Held, with a p99 of 9 and 22 ms. The ninth minute had 418 and 365 ms |

Seven of eight runs on three machines were slow in their ninth minute. We suspected the directory, whose buckets and
index pages split in waves because the hash fills them evenly. The waves are real: splits go from 0.004 to 0.054 for each
delivery, and locked index lookups from 0.12 to 0.33. But a directory of 7 million entries made 15,645/s, the waves
passed one run at a p99 of 11 ms, and the slow minute is the same at 10,000 and 12,000 a second, so it follows the time and not
the size. No timer in the code has that period. The disk's writes take 0.3 to 0.4 ms instead of 0.2 then, so the
virtual disk is the remaining suspect. Two runs of T2 at 4,000/s, whose preparation is shorter, saw the same slower
writes in their tenth minute. That is not shown.

### What remains

At 17,000 to 18,000 a second, 81% of the CPU time was busy, or 1.45 ms for each delivery: 0.8 in the node, 0.3 in
the generator, 0.25 in the block server and 0.1 in the lock servers. The target leaves 0.8 ms at full use.
About 60% is in the kernel, for 14 FUSE requests and, before the changes above, 13 sends, each of which wakes a thread on another vCPU.
A send costs 24 µs. The rest is flat, at 0.6 ns or more for each instruction, as with cold caches.

Not built:

- FUSE over io_uring, whose queue for each CPU avoids the remote wakeup. This kernel has it turned off.
- Answering the create's lookup with ESTALE, so that its lock round trip leaves the directory's mutex. It would
  use up the one retry that the rename guard needs.
- A sibling pointer in each bucket, since prediction has removed the stale hints from the serial section.
