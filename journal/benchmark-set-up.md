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
