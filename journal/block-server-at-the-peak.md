# The block server at the peak

## Problem

After [batches](write-batches.md) and [released records](released-records.md), 64 nodes left a quarter of the CPU time idle with mounts, and 70% with the one call. The disk was the suspect.

## What limits it

64 nodes, 50,000 entries at the start, a 1 ms flush, and the servers bound to 8 of 32 otherwise idle vCPUs. The disk writes 2.0 GB/s for `dd`. One run of 5 s each, at a4bca1e with the
switches of `experiments/block_server_limits`, so differences under 10% mean nothing.

| Deliveries/s, and p99 in ms | 8 mounts | One call, 8 threads |
| --- | --- | --- |
| As built | 24,700, 51 | 45,300, 38 |
| No write in place, which loses the data | 30,800, 33 | 50,800, 29 |
| The log and the image on tmpfs | | 50,700, 29 |
| No parity in the log | | 50,300, 34 |
| A log of 2 GiB | | 48,500, 29 |
| One write-back thread with slices of 64 blocks | 24,200, 315 | 30,400, 512 |
| `group_sync` on tmpfs | 18,000, 41 | |

- As built, the server takes 120 µs of CPU time and 16.5 kB of disk writes for a delivery, and 73 µs and 14.3 kB for one call. The budget of 70 µs is missed. About half of its event loops' time is in `send` and `recv`.
- Above 50,000 calls a second, something other than the disk is the limit, later found to be [a lock convoy](cache-lock-convoy.md): the server then uses 3.4 CPUs, 20 are idle, and under 2% of the commits are late. Whether it carries 120,000 is unknown. That would be 1.7 GB/s.
- Writes in place cost the mounts a fifth of their rate, and the log was full at times for the one call.
- tmpfs is no upper bound unless the log is selected, because one thread makes all writes of `group_sync`.

## Allocations under a sparse image

The disk was far from its bandwidth, so the writes in place presumably stall something else. On ext4, `fallocate` locks the inode and waits for all of its direct I/O. A node asked for one for each MiB of
data, from each of its concurrent writers, and those waited for it: at least 3.9 calls for 1,000 deliveries.

| Attempt | Calls for 1,000 deliveries on 4 nodes |
| --- | --- |
| The server skips ranges that `FIEMAP` shows as allocated, and a node allocates to the end of its reserved run | 3.1. Reservations are refilled about once a second, whatever the rate |
| **The same test, and a busy node allocates to the end of its data chunk, and inodes and pages to the next MiB** | 1.6 |

A busy node may hold 10 MiB of the host's space that it does not use. **The effect on the rate has not been measured**, so this cause is still a guess.

## Smaller changes

| Change | Evidence |
| --- | --- |
| Up to four threads write back, once the first lags | The table's row with one thread, which also had smaller slices |
| The log's byte parity is vectorized | It was 4.4% of the server's samples, its largest function in user space |
| The commit thread asks for a time slice of 100 µs | On busy CPUs it had spent 45% of its time in the run queue. Its wait for each wakeup fell from 254 and 99 µs to 71 and 14, in alternating runs |
| Huge pages for the cache | Not measured alone |

`build/commit_benchmark NEW_IMAGE 40000 3 4` offers the server this load without a filesystem.

## Not built: overlapping commits

A node sends an awaited record at once, and the holds of `--flush-latency` overlap. The real commits are still serial, so a write can wait for the rest of one and then for its own. With commits of 0.6 ms,
a quarter of the mounts' records outlasted the hold of 1 ms.

- In the log, a valid group after an invalid one proves damage. Concurrent groups would end that rule, need more parity slots, and have to be erased at a restart.
- With `group_sync`, a node's consecutive records share a block, and two writes of one block cannot be in flight. At the peak every commit would wait for its predecessor anyway.

A ping is answered as it is read, with no lock and no task. What remains of its cost is two system calls and two TLS records, so nothing was changed.
