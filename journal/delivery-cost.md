# What a delivery costs, and why 64 mounts reach 9,000 a second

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

## Not tried

- Shortening the serial section: the two-phase rename, or rename as an ioctl. These take the flush
  and the lock round trip out from under the kernel's mutex, and are the likeliest large gain.
- A sibling pointer in each bucket, so that a stale hint costs one round trip and not three.
- Reusing freed inodes and blocks from the node's own free queue, without the bitmaps.
- Read-ahead and write-behind for large files, which now take one round trip for each MiB.
