# Batching sends and wakeups

> This describes the [unreleased rewrite](README.md). The product has [a variant of its hold](../send-batching.md).

## Problem

With 8 mounts at full load a delivery took 10 sends, hardly fewer than with one, although the loop sent only
once in an iteration. The counters showed why: 19.5 wakeups for 19.9 FUSE requests. The node preempts the caller
that wakes it, so an iteration holds one request, and there is no other ready input to drain. The other callers are
runnable, but have not yet run.

In the block server, 37% of the samples were in `finish_task_switch` and 19% in `send`.

## The node waits for its callers

A mount that has just been answered is about to ask again. The node holds its output until as many mounts have
unanswered requests as at its previous send. The callers then move in groups, which share packets.

The set-up was 16 nodes of 8 mounts on 6 CPUs, the servers on 2, a 1 ms flush, tmpfs and one host name. Other work
loaded the machine, so only the counts mean anything: rates varied by 35% for one setting. Two runs each:

| Limit of a hold | Server's polls at least | Sends | Server's `epoll_wait` | Its `timerfd_settime` |
| --- | --- | --- | --- | --- |
| None | 0 µs apart | 7.6, 7.4 | 1.18, 1.17 | 0.76, 0.73 |
| None | 100 µs | 7.4, 7.8 | 0.66, 0.66 | 0.05, 0.05 |
| 1.5 ms | 100 µs | 5.3, 5.4 | 0.82, 0.71 | 0.21, 0.16 |
| **4 ms** | **100 µs** | 4.8, 4.4 | 0.77, 0.67 | 0.21, 0.17 |
| 4 ms | 250 µs | 4.4, 4.5 | 0.36, 0.29 | 0.04, 0.02 |
| Always 1.5 ms, whoever has returned | 100 µs | 5.3, 5.1 | 0.97, 0.98 | 0.32, 0.33 |

Fixed pacing, the last row, saves no more, leaves the CPU idle, and had the lowest rate in both rounds. Polls 250 µs
apart would add about 0.25 ms to the serial section of a single mount.

A caller may never return, so a hold needs a limit, which must be zero on an idle machine.

| Source of the limit | Result |
| --- | --- |
| The node's own time in the run queue, from `schedstat` | Failed: 9.5 to 8.9 sends. It is the callers that wait, not the node |
| **Runnable threads for each CPU, from `/proc/loadavg`** | Chosen: 2 ms for each beyond the first, at most 4 ms |

Mounts are counted, not requests, and at least three must have been waiting. On one mount, the answered caller may be
waiting in the kernel for the very rename whose record is held.

## On 64 nodes

64 nodes of 8 mounts with one thread each, bound to 24 or 25 of 32 otherwise idle vCPUs, on tmpfs. The host's noise
moved the rate of one program from 29,000 to 40,000 a second, so the settings alternated under one running load. Medians of
five intervals of 0.45 s; the ranges all overlap.

| Setting | Deliveries/s | CPU µs: node | Generator | Servers |
| --- | --- | --- | --- | --- |
| Default | 30,200 | 480 | 175 | 188 |
| No hold | 32,600 | 487 | 174 | 188 |
| No hold, and no pause in the block server | 34,300 | 460 | 166 | 183 |
| A limit of 4 ms at any load | 33,100 | 441 | 157 | 171 |
| Polls 300 µs apart in all servers | 30,800 | 443 | 169 | 185 |
| Nodes in `SCHED_BATCH` | 32,700 | 403 | 188 | 170 |
| A time slice of 100 ms for nodes and generator | 30,900 | 456 | 169 | 177 |

**Neither the hold nor the pause has a measurable effect on the rate over loopback.** They stay for the packets, which cost more
between machines; that gain is not measured. The two context switches of each of 15 FUSE requests take twice as much
CPU time as all sends.

A delivery makes 4.7 to 6.8 sends with one host name, against a budget of 4. Two thirds are lock messages, which
three servers divide. With a host name for each node it made 3.1 (one run).

Huge pages for the heap gave 38,500 and 41,600 a second, against 29,000 and 40,000. Collapsing the heaps under a running
load gave 40,700 against 34,400, but the generator's time fell as much as the node's, so that may be the host. They are kept
because no comparison has shown a loss.

## Posted writes

Each write used to have a reply and four coroutine frames. Two interfaces were drafted: a batch command, and
writes without replies that a barrier acknowledges. The barrier also covers writes of earlier packets, so a
record that was only received needs neither a second transfer nor a list of ranges. The server remembers
the ranges, so that the simulated disk syncs no others.
