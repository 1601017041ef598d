# Wakeups, and the floor of a node's CPU time

## Problem

At 64 nodes of 8 mounts a delivery cost a node about 450 µs when its callers shared its CPU ("bound"), and 800 µs when they did not. The budget is 280.

## Where the time goes

`perf` on the full-size run of 95a7ccd, without profile-guided optimization, on a loaded machine with Linux 7.3. Percent of a node's samples, with 17 FUSE requests bound and 21 unbound:

| | Bound | Unbound |
| --- | --- | --- |
| Our code | 39 | 38 |
| libc, GnuTLS, tcmalloc | 12 | 10 |
| FUSE replies; of that, waking the caller | 10; 6 | 11; 8 |
| FUSE reads | 5 | 6 |
| `epoll_wait`, and switching to a caller | 9 | 9 |
| Sends and receives | 13 | 14 |
| procfs | 6 | 5 |

Prices on that virtual machine: a system call takes 0.27 µs, a round trip between two processes on one CPU 7 µs, and arming a timer that is its CPU's earliest 15 to 21 µs, because the host intercepts it.
An interrupt to another CPU is intercepted too, and unbound nearly every request and reply needs one.

**The floor.** The two switches, the read and the reply of a FUSE request cost the node about 6.5 µs, and its caller 10. A packet and its answer cost the node 14 µs in the kernel, and 4 in TLS.
So 19 requests and 4 packets take the node 195 µs with no filesystem, and 220 with six procfs reads. A budget of 280 leaves 60 µs for our code, which takes 175.
Only fewer requests or fewer packets can reach it.

**Our code probably waits for memory.** It runs about 160,000 instructions, at 1.1 ns each. The 100 hottest of 3,700 sampled addresses have 30% of its samples, mostly in short lookups of hash tables and lists.
No address has more than 0.5% of the node's time.

| Guess | Test | Result |
| --- | --- | --- |
| TLB misses in the program's text | A private copy of the text in huge pages, in each process | 2 to 6% *more* CPU time, in all 6 intervals. The processes then no longer share cache lines |
| A switch or a timer flushes the TLB or the branch predictor | 200 pages and 500 jumps, timed after each | No: 4.3 against 4.5 ns for a page. [With over 6 processes on the CPU](address-spaces.md), switches do flush the TLB |
| Cold blocks dilute the instruction cache | Machine function splitting and ext-TSP layout, at the profile-guided link | -2 to +5%, within the noise |
| Short runs hide the eviction of nodes | A profile after 45 s | Under 1% of the node |

## Scheduling

`experiments/wakeups` switched these under one load, on 32 vCPUs with Linux 6.18: 64 nodes of 8 mounts, 22 requests for a delivery, 20,000 entries, a 1 ms flush. The load was not verified.
Each figure is the mean of two intervals of 0.9 s, and each cell has three runs. The host took 2 to 9% of the CPU time in the first two unbound runs, and under 1% in the third.

Unbound, `cluster up` still binds the nodes to 22 CPUs and the servers to 10:

| Unbound | 1,000 deliveries/s | Node, µs | Servers, µs |
| --- | --- | --- | --- |
| Before | 15.9; 16.0; 17.7 | 1,049; 1,137; 1,037 | 324; 362; 409 |
| No timed hold of the output | 17.7; 16.5; 18.6 | 911; 917; 1,040 | 288; 253; 401 |
| **Nodes in `SCHED_BATCH`** | 18.6; 17.4; 19.0 | 886; 926; 845 | 313; 283; 320 |
| **6 CPUs for the servers** | 17.3; 19.6; 22.7 | 989; 938; 863 | 277; 254; 257 |
| Server pauses: polls 200 µs apart in lock servers, 150 in the block server | 16.8; 16.5; 18.6 | 981; 999; 928 | 291; 294; 353 |
| Server pauses and `SCHED_BATCH` | 18.5; 18.5; 21.1 | 869; 857; 792 | 260; 256; 253 |
| Server pauses and 6 CPUs | 18.1; 18.4; 24.0 | 956; 962; 842 | 255; 255; 234 |
| All three | 19.8; 19.3; 26.7 | 860; 847; 691 | 238; 227; 193 |
| 4 yields before a send | 16.3; 15.8; 13.6 | 984; 1,163; 1,077 | 294; 353; 361 |
| 2 yields before the node sleeps | 14.6; 15.4; 17.1 | 1,139; 1,135; 1,145 | 355; 332; 500 |
| Sends 700 µs apart | 15.1; 14.7; 16.9 | 1,192; 1,285; 1,034 | 333; 393; 338 |
| The node's polls 300 µs apart | 15.8; 15.2; 18.1 | 1,083; 1,101; 943 | 327; 298; 317 |
| Servers poll for 300 µs | 12.1; 12.5; 13.9 | 1,053; 1,009; 927 | 761; 743; 659 |

| Bound | 1,000 deliveries/s | Node, µs | Sends in all processes |
| --- | --- | --- | --- |
| Before | 26.5; 26.4; 30.2 | 524; 531; 489 | 7.0; 7.4; 6.8 |
| No timed hold | 27.2; 27.6; 29.3 | 513; 511; 477 | 7.7; 7.9; 7.5 |
| **4 yields before a send** | 29.2; 27.9; 31.5 | 459; 475; 430 | 5.7; 6.0; 5.6 |
| 8 yields, and no timed hold | 28.8; 27.8; 33.0 | 472; 475; 427 | 5.8; 5.9; 5.7 |
| Sends 1.5 ms apart | 28.0; 23.0; 31.1 | 522; 530; 483 | 5.9; 5.8; 5.8 |
| `SCHED_BATCH` | 25.3; 25.1; 29.8 | 536; 538; 483 | 6.8; 7.0; 6.6 |
| The node's polls 300 µs apart | 24.0; 22.3; 28.6 | 604; 602; 547 | 6.9; 6.6; 7.0 |
| Server pauses | 29.5; 28.5; 30.8 | 493; 493; 474 | 6.9; 6.7; 6.7 |
| Servers poll for 300 µs | 32.8; 29.3; 31.7 | 453; 466; 457 | 6.5; 6.3; 6.5 |

Every variant that saves packets with a timer in the node pays for it with the timer. A yield saves as many and needs none.

### The yields as built

With the new placement, and each variant on its own CPUs at the same time. Other work took about half of the machine. Three or four rounds; bound, each CPU had a cgroup of its own.

| | Bound: node, µs | Its sends | Deliveries/s of a node | Unbound: node, µs | Its polls |
| --- | --- | --- | --- | --- | --- |
| No yield | 540 to 560 | 3.1 | 257 to 301 | 691 to 719 | 14 |
| **4 yields** | 529 to 538 | 2.6 | 242 to 272 | 698 to 741 | 21 |
| They end after one of under 6 µs | 531 to 537 | 2.6 | 242 to 275 | 712 to 734 | 16 |

So on a loaded machine the yields save 4% bound, and cost up to 2% unbound. They also give CPU time to the other work: the yielding nodes delivered 7% less in this run, and 2% more in another.

Ending them at the first poll without events saved 4% unbound and lost 2% bound. The rule in the last row was meant to get both, and saved only polls, so neither was kept.
Level-triggered polling of the FUSE device, without the read that fails with EAGAIN, changed a node's time by -6 to +2% unbound.

## Decisions

- **Yields replace the timed hold** of [send-batching.md](send-batching.md). They save a node an eighth of its time when its callers share its CPU, and the hold gained nothing with `continuous`.
  A yield can give a whole time slice to a thread that only computes, and a yielding cluster fell far behind another on the same CPUs. So a node yields only while three mounts wait, and pauses that after a hold of over 2 ms.
  With `stoppable`, 16 nodes on a loaded machine sent 6.0 to 7.0 packets for a delivery with yields and 6.2 to 6.6 with the hold; 4 nodes with neither sent over 9.
- **`cluster up` gives the servers a fifth of the CPUs, and runs the nodes in `SCHED_BATCH`,** where it divides the CPUs at all. The servers' share of the CPU time has fallen to a fifth since a third was chosen.
  Both are the set-up of an oversubscribed machine, and no gain for a deployment. `tandemfs mount` keeps the normal policy, because on a busy server each request would wait for the end of another thread's time slice.
- **No server pauses.** They gain 2 to 12%, partly by sparing the sender an interrupt that only loopback has, and add about 0.1 ms to each round trip in the serial section of a single mount.
- **No io_uring for FUSE replies.** It would save a system call of 0.27 µs for each request and none of the switches, because a node seldom has two replies at once. FUSE over io_uring is off in the test kernels.

## Counts

Callgrind, as in `bench/counts` but on 4 nodes and 20,000 entries, without profile-guided optimization, with 22 requests for a delivery:

| | Instructions | Allocations |
| --- | --- | --- |
| 3b58e75 | 275,000 | 64 |
| [Our own TLS records](tls-records.md) | 259,000 | 38 |
| Write-back keeps its inline storage, which Boost's `shrink_to_fit` gave up; bitmaps are counted in place | 253,000 | 30 |
| e359741, with other changes | 236,000 | 24 |
| Budget | 100,000 | 30 |

Those TLS records were then taken out, which adds their 16,000 instructions and 26 allocations to the last row. Each count of allocations includes 2 to 4 for reading the counters. AES-GCM and the checksums alone take about 45,000 instructions.
