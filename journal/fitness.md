# One order of fitness for coordinators and replayers

## Problem

Elections, hand-overs and the choice of a replayer each asked whether a process is alive, with thresholds of their own. A process that was
alive and useless kept its role, and one that was slow and useful was refused it. Bugs [637](bugs/637-one-cut-link-fences-a-node.md) to
[642](bugs/642-slow-replayer.md) all came from that. The simulator had one latency for all links, so no test could show them.

## Decision

Each heartbeat and the view record carry a `Fitness` of 4 bytes: the nodes that a lock server hears, whether they find it slow, and the sender's
round trip to the block server. `find_advantage` orders two lock servers by four criteria:

1. It hears at least half as many nodes as the other.
2. Two of its round trips to the block server fit into the coordinator's lease: under 225 ms by default.
3. It hears more nodes.
4. It has not handed over its shards as slow.

The same order decides whether a candidate replaces a running coordinator, and which candidate stands first. Only an exiting server never stands.

| Condition | Timeout | Default, in whole polls |
| --- | --- | --- |
| The coordinator has resigned, or loses by criterion 4 | None | |
| It loses by criterion 1 or 2; or its record is unchanged and it is not connected | L / 8 | 0.3 s |
| It loses by criterion 3 | 11 L / 40 | 0.6 s. It was 1.3 s and 13 round trips |
| Its record is unchanged | 3 L / 8 | 0.8 s |
| The same, and the candidate loses by criterion 1 | 31 L / 40 | 1.6 s |
| A fitter candidate is responsive | L / 8 more | 0.3 s |

An unchanged record is timed by a clock that counts at most L / 10 for each poll, so a pause of the array is not the coordinator's silence. A coordinator's
disadvantage is timed in the process's listening time, because the lease of the affected node expires in that time.

No safety rule has changed. `model/lease.pml` lets a takeover happen at any step, and `model/recovery.pml` lets any replayer get a ticket, so they cover every policy.

## Options

| Option | Result |
| --- | --- |
| A coordinator without its lease sets `has_resigned` | Not built. If the array is slow for all, each successor resigns in turn, and each takeover repeats the recoveries from their fence |
| Candidates time the changes of the record | Not built. It compares the coordinator's writes with their reads, so a disk that writes slowly has the same effect |
| All lock servers ping, and candidates compare | Chosen. A candidate doubles its own round trip, so values near the limit move nothing. It costs 10 pings a second for each server |
| The coordinator's round trip only in the record | Built first. At 0.9 and 1.5 s the record itself was late, and nodes were briefly without a lease in 3 of 24 simulated runs. Candidates now take it from the coordinator's heartbeats |
| Nodes ping for the choice of a replayer | Not needed. The block client times one request at a time, and already pings when idle |

## What failed

- The precedence of a fitter candidate was first added to each timeout. When a paused coordinator's connection timed out, the shorter timeout applied to both
  candidates at once, and the worse won in 2 of 24 runs. The precedence now starts when a reason first holds.
- On a machine with a load average of 130, a node was still fenced. The guess was the candidate's registration, which a comment says takes a flush, and registering
  early was built. A fence needs no I/O, so that was removed again. The disadvantage was then timed by the clock of the polls, which omits most of a stalled read. That clock was replaced, but the run did not prove it to be the cause.

## Limits

A candidate replaces a running coordinator by a compare-and-write between two of its writes, which are L / 20 apart. The chance of each attempt falls with the
candidate's round trip, and is zero near 100 ms. The tests cover up to 20 ms. If every lock server fails criterion 2, nodes get leases only intermittently, as before.

## A changed limit

`StarvedNodeTest` required a recovery within 2,500 ms on 8 seeds. The new pings shift every seed, and one then took 2,526 ms, also for a node that never resumes.
The limit had held by chance: 502501e2 exceeds it on 2 of 40 seeds, with 2,519 and 2,508 ms. The test now compares the starved node with a dead one on 40 seeds, and limits the dead one to 2,600 ms.
An independent tester noted that the absolute limit has thus risen to 2,650 ms.
