# Modelling 64 machines on one

## Problem

On one machine, 64 nodes and their load compete for 32 CPUs in ways that 64 servers do not. A request wakes a node on another CPU, whose caches are cold,
and the scheduler's autogroups give each daemon's session the same share as the whole generator. The rate then measures the scheduler as much as the product.

## Options

`bench/targets peak`, 64 nodes with 8 mounts and one thread each, 50,000 entries, 2% racing. Three alternating runs on Linux 6.18; the first of each commit had heavy steal time, and is included.

| Set-up | 8ce94b6, deliveries/s | b490c4d | Its CPU µs in the last run: node; generator; block server; lock servers |
| --- | --- | --- | --- |
| Unbound | 7,194 (2,788 to 7,404) | 11,736 (6,895 to 11,775) | 1,578; 473; 373; 145 |
| One CPU cgroup, which ends the autogroups | 8,665 (3,242 to 8,905) | 12,766 (12,706 to 12,883) | 1,374; 477; 180; 82 |
| Also each node with its generator threads on one CPU, and the servers on 8 others | 10,413 (5,191 to 10,605) | 16,822 (16,744 to 17,512) | 1,002; 291; 204; 81 |

The set-up gives both commits about 44%, so it is no gain of the product, and figures are published with and without it.
Without the cgroup, the servers run as soon as any request arrives, and so batch less: their CPU time doubles.

A cgroup was chosen over starting all daemons in one session, because it needs no change of the program and so applies to the released commits too.
`kernel.sched_autogroup_enabled = 0` would do the same for the whole machine.

## An even share of the CPUs

64 nodes on 24 CPUs leave 16 of them with a third more CPU time than the rest, and in an open loop the slowest node decides. Two nodes on each of the 32 CPUs would be even, if the servers ran
between them. `experiments/cpu_layouts/compare` alternated placements under one closed loop into 50,000 entries, on f8701a5 and two later commits. Each cell has two intervals of 1.8 s, or one where the load
ended early. Steal time was 1 to 16%, so only large differences count.

| Deliveries/s, and 64 times the slowest node's | Host names | One host name |
| --- | --- | --- |
| **The servers on 8 CPUs of their own** | 31,194, 26,154; 26,158, 22,876 | 26,824, 23,500; 29,773, 25,833 |
| On 6 | 25,968, 17,630 | 23,369, 17,653 |
| On any, and two nodes on each | 25,082, 21,072; 18,073, 16,291 | 15,586, 13,705; 17,694, 16,070 |
| The same, with the servers at nice -10 | 26,225, 19,437; 16,450, 14,276 | 19,581, 16,103; 21,833, 16,673 |
| At nice -19 | 22,095, 17,570 | 19,400, 15,546 |

The guess was wrong: the even placement is slower, even for the slowest node. The set-up stays, and an open loop on it can hold only about 87% of the closed loop's rate.
