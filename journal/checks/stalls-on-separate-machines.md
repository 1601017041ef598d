# Where a stall's time goes on separate machines

## Question

An [earlier run](device-log-on-separate-machines.md#stalls) had stalls of 3.05 to 6.54 s after faults of one node, with nodes of one vCPU that were up to 97% busy.
Is the excess in the lease, in the replay or in the backlog after it, and does it vanish when the same machines have spare CPU time? One shared machine cannot give each node a CPU of its own that is saturated or idle at will.
Nine machines suffice: one for the servers, and eight nodes.

## Set-up

Commit b9bf4d7b. The servers had 4 vCPUs, and the least round trip was 2 ms. As before, each node had one vCPU for a `stoppable` and a `continuous` volume and their two recorders. The volumes were image files.
Each load ran once for 95 s, with three pauses, two partitions and one partition in one direction, each of one node for 6 s. That gives 12 stalls for each load.
The calls were only timed: the clocks were not synchronized beyond tens of milliseconds, and the checker did not run. Waits for file locks are left out, because they last until a silent node returns.

## Results

| Load of each recorder | Median CPU | Longest call before any fault | Fence, after | Replay | Recovered, after | Longest call of a survivor | Above 3 s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `--threads 2 --rate 10` | 58% | 0.35 to 0.52 s | 1.89 to 2.22 s | 0.09 to 0.12 s | 2.01 to 2.32 s | 2.04 to 2.32 s | 0 |
| `--threads 6 --rate 150` | 74% | 0.75 s | 1.86 to 2.15 s | 0.09 to 0.18 s | 1.95 to 2.29 s | 2.23 to 3.11 s | 1 |
| The same, and four busy loops on each node | 100% | 1.7 to 1.9 s | 1.75 to 1.99 s | 0.12 to 0.39 s | 1.88 to 2.38 s | 2.59 to 3.52 s | 5 |

No healthy node was fenced, no node gave up its admission for [slow handoffs](../slow-handoffs.md), and no lock server handed over.

**The excess is the load's own queueing, not the recovery.** Every recovery ended within 2.4 s, whatever the load. Each call above 3 s had been queued for 0.55 to 0.83 s when the fault began, and then waited for the calls before it.
Those are directory moves, which wait for each other and for every mount, and the renames that the kernel queues behind them. A call's duration is thus the recovery plus what it takes at that load without a fault.

That fits the earlier 3.05 to 4.59 s, beside calls of 1 to 2.9 s without a fault. The 6.54 s were a wait for a file lock. The 3.4 s [at the peak](last-code.md#the-history-at-the-peak) and the long moves
of [36](../bugs/36-long-stalls.md) fit the same sum, but were not repeated. Nothing was changed: the 3 s bound the time that a fault adds.

## What failed

The first two runs recorded nothing, because the script started recorder 0 before its mount.
