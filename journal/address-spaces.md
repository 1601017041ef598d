# Address spaces on one CPU

## Problem

In the bound set-up, one CPU runs 3 nodes and 24 processes of the generator. Linux keeps the TLB entries of only 6 address spaces on a CPU (`TLB_NR_DYN_ASIDS`), and replaces them round-robin.
A profile of the generator showed 0.8 to 1.2% of its samples in each of `clock_gettime`, `open` and `rename` of libc, which have a few instructions.

[An earlier test](wakeups.md#where-the-time-goes) had found that a switch flushes no TLB. That holds for a few processes. Here a process read 200 pages after each round trip to one of N others on its CPU. Two runs:

| The others | Mean ns for a page | 90th percentile |
| --- | --- | --- |
| 1 process | 6.5; 7.2 | 8; 8 |
| 4 processes | 7.2; 7.4 | 8; 8 |
| 8 processes | 10.9; 11.2 | 30; 31 |
| 24 processes | 10.9; 11.5 | 31; 31 |
| 24 threads of one process | 6.6; 6.8 | 9; 9 |

## Result

`tandemfs bench --process-per-cpu` runs the threads of one CPU in one process, each with its own working directory. The calls of a delivery are the same.

64 nodes of 8 mounts, bound, 50,000 entries, without profile-guided optimization, in consecutive intervals of 3 s. Only one run of six had no steal time in these intervals. It is of the build before [the node's `AttributeCache`](permission-check-cost.md):

| | Deliveries/s | Node, µs | Generator, µs | The generator in the five other runs, against the row above |
| --- | --- | --- | --- | --- |
| A process for each mount | 29,865 | 547 | 211 | |
| For each CPU | 30,322 | 525 | 187 | -1 to -21% |
| Also `SCHED_BATCH` for the generator, so that a reply does not preempt the node | 31,713 | 525 | 170 | -9 and -20%, in two |

Two more variants gave no result. `setarch -R` had steal time in all three intervals. Servers that poll for 300 µs, which spares a node the wakeup in each send, made 31,298 and 34,354 a second at 507 and 468 µs in the node,
but the intervals to compare them with had steal time.

## Decision

The option exists, and is off. It is part of a set-up and no gain of the product: a real server has one node, but its mail server has many processes. In that run it saved 6% of the CPU time of a node and its callers,
and a figure that uses it must say so.

## A mistake

The verifier had a counter of which each forked process got its own copy. With three mounts in one process it verified a third of the deliveries, and reported success. A unit test compared the counts.
The verifier now fails by itself unless it has seen every acknowledged delivery.
