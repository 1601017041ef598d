# What a delivery costs, and why 64 mounts reach 10,000 a second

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
| A LIFO pool of coroutine frames (`experiments/frame_pool.h`) | The allocator fell from 3.7% to 2.2% of samples; no change in the rate | No |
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

## Not tried

- Fewer messages: sending the home writes with the journal write, and releases with the next request.
- Requesting the target's bucket before the rename, where the name repeats the temporary one.
- Synchronous paths for cached locks and pages, which would remove most coroutine frames, and a TLS
  library with less work for each record; OpenSSL is 7 to 11% of all samples.
- A sibling pointer in each bucket, so that a stale hint costs one round trip and not three.
