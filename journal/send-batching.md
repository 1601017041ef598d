# Sharing pings and packets between mounts

> [Yields](wakeups.md#decisions) have since replaced the timed hold.

## Problem

With `stoppable` and 8 busy mounts, a delivery sent 15.8 pings, although concurrent calls were meant to share them. The block server's handler was already inline, and half of its samples were in the kernel,
so a ping can hardly be cheaper: it has to be rarer. There were two causes.

1. The first call of a loop iteration put a ping into the send buffer, and the others waited for the ping after it.
2. The node preempts the caller that wakes it, so an iteration seldom has a second call.

## Decision

1. A call shares a ping that has not left the send buffer. It is still sent after the call has started, which is all that the proof needs.
2. A node with at least 3 waiting mounts holds its output until as many wait as at its previous send, as [the rewrite](hot-path-rewrite/send-batching.md) did. The limit is 2 ms for each
   runnable thread beyond one for each CPU, at most 2 ms, and so zero on a machine with an idle CPU. After a hold that has timed out, there is none for 16 ms.

The rewrite had found no gain in the rate, but it sent no pings.

## Each part alone

6 nodes of 8 mounts bound to 2 CPUs, the servers on 2, closed loop, 1 ms flush, at a load average of 50 to 80 from other work. One run each, so only the counts are reliable. The holds of this table are a
prototype's, which waited for each mount that had made a request in the last 5 ms.

| For each delivery, in the node | Pings | Sends | CPU µs | Sends, `continuous` |
| --- | --- | --- | --- | --- |
| Before | 13.1 | 16.9 | 855 | 5.1 |
| Sharing alone | 13.4 | 17.3 | 827 | 5.3 |
| A hold of 2 ms alone | 6.9 | 9.1 | 533 | |
| Sharing and a hold of 0.5 ms | 4.0 | 6.2 | 611 | |
| Sharing and a hold of 2 ms | 3.5 | 5.2 | 432 | 2.2 |
| Sharing, and up to 8 `sched_yield` before a send | 11.9 | 14.7 | 735 | 4.5 |
| Sharing, and yields until the answered mounts are back | 10.6 | 13.3 | 809 | 4.4 |

## The cost of a hold

A caller without a backlog does not come back, and the others wait for the timeout. The open loop had 3 nodes at 400 deliveries a second each, while other work kept 2 to 4 threads runnable for each CPU. All with `stoppable`, one run each:

| Rule | Closed loop: pings; CPU µs | Open loop: pings; p50 |
| --- | --- | --- |
| No hold | 12.3; 794 | 15.0; 5.2 ms |
| The rewrite's | 3.6; 569 | 11.5; 7.9 ms |
| The same, from 5 waiting mounts | 3.6; 505 | 11.8; 8.4 ms |
| **The rewrite's, with the backoff** | 3.6; 519 | 14.4; 6.8 ms |

## What gained little or nothing

`experiments/loop_pacing` alternated these under one load: 64 nodes of 8 mounts bound to 24 of 32 idle vCPUs, before the directory cache and the sharing. Medians of six intervals of 1.2 s, from three runs.
With `continuous` a quarter of the CPUs was idle and the rate varied from 11,000 to 20,600, so compare the CPU times.

| Setting | `continuous`, CPU µs: node; lock servers; block server | `stoppable`: deliveries/s | CPU µs: node; block server |
| --- | --- | --- | --- |
| None | 754; 78; 190 | 12,500 | 1,256; 414 |
| `SCHED_BATCH` for nodes | 748; 74; 188 | 12,800 | 1,216; 400 |
| Up to 8 yields before a send | 629; 62; 154 | 12,200 | 1,268; 418 |
| Node iterations 300 µs apart | 802; 68; 180 | 11,000 | 1,511; 398 |
| Lock server iterations 150 µs apart | 710; 70; 179 | 13,100 | 1,209; 408 |
| Block server iterations 100 µs apart | 732; 70; 187 | 12,400 | 1,204; 404 |

- **Yielding** gains a sixth with `continuous` and nothing with `stoppable`: a yield runs one other thread, seldom a caller of this node. It also gives a whole time slice to any busy neighbor.
- **Pauses in the node** were expected to save wakeups, and cost CPU time. Probably each sleep's timer is dearer in a virtual machine than the wakeups that it saves.
- **Huge pages** for the heaps of every second node lowered their CPU time by about 1% against the others.

## On 64 nodes

1a7e52a alternated with itself without 59acd1c, which added the hold and the sharing: `PREFILL=50000 bench/targets peak`, 64 nodes of 8 mounts, bound.
The host took up to 30% of the CPU time, and the rates follow that share, so all runs are listed in order, with their steal time.

| | Without | With |
| --- | --- | --- |
| `continuous`, deliveries/s (steal) | 13,457 (22%); 27,018 (1%); 27,967 (0%) | 13,439 (23%); 26,638 (2%); 16,319 (18%) |
| Its median | 27,018 | 16,319 |
| Its CPU µs in the nodes | 686; 472; 445 | 696; 487; 617 |
| `stoppable`, deliveries/s (steal) | 8,773 (19%); 9,065 (25%); 13,287 (14%) | 16,693 (11%); 8,510 (30%); 11,349 (21%) |
| Its median | 9,065 | 11,349 |
| Its CPU µs in the nodes | 1,155; 1,189; 933 | 792; 1,163; 1,006 |
| Its CPU µs in the block server | 339; 328; 272 | 215; 289; 258 |

**No gain in the rate is shown.** With `continuous`, the pairs with equal steal time are within 2%. Over a quarter of the CPU time is idle in this set-up, so the hold probably seldom acts.
With `stoppable`, the commit is ahead at similar steal time, but the ranges overlap and no run had a quiet host. The unbound set-up, which saturates the CPUs, was not compared.
