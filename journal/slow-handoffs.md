# A node that keeps others waiting gives up its admission

## Problem

A lease proved that a node was alive, not that it released its locks. A starved node ([740](bugs/740-starved-node-stalls-others.md)) or one behind a slow link
([481](bugs/481-very-slow-link-stalls-others.md)) stalled others for longer than a dead one. The earlier attempts were undone because a fence killed the node's lock holders.
An abandonment now keeps them, so that objection is gone.

The bound leaves little room. A lease ends 2 s after the last heartbeat, so a rule that withholds renewals must decide within 0.8 s. An abandonment needs no lease wait, and can decide after 2 s.

## Decision

`fs/node/handoff_monitor.cc` adds up the time that others lose to this node's own stalls and round trips, and ends the session above a limit.

| Rule | Steps that count | Limit |
| --- | --- | --- |
| Over all revocations and broadcasts | A stall of L / 8, or a round trip of L / 4 | 5 L / 8 |
| For one unanswered revocation | A stall or a round trip of L / 20 | 7 L / 8 |

One stall counts as at most L / 2, and running without a delay deducts four times its duration. Waits for the array or for a dead third node are no stalls, so they count for nothing.
A round trip is the shortest to any lock server, and counts only while the coordinator finds at least half of the other nodes prompt. A slow server therefore fences nobody, and neither does slowness that nobody waits for.

The search below led to five more rules:

| Rule | The stall that it ended |
| --- | --- |
| A heartbeat that is L / 4 later than the node's round trip explains renews nothing, and the node repeats it | 3.2 to 4.3 s with a round trip of 1.3 or 2 s, where the last heartbeat renewed the lease after the node had closed its connection |
| A node reports a lock server with a round trip of L / 4 as it does a silent one, if another is 8 times faster | 3.6 to 4.1 s with 0.9 s on one link |
| A node with two such round trips in a row does not count for that server's fitness | 3.6 s with 0.9 s to the coordinator alone, on a quarter of the seeds |
| A server hands over at once when most nodes have had two such round trips in a row | 3.2 to 3.8 s with 0.6 or 0.9 s on all its links |
| A revocation that arrives during a pause of L / 2 makes the node return all exclusive locks | 3.5 to 3.7 s with pauses of 1.6 s, of which the first must not fence |

No safety rule has changed. A heartbeat that renews nothing is a lost message, and a node may abandon its admission at any step. `model/lease.pml` verifies both.

## The search

`LinkFaultTest` has 414 cases in simulated time: nine kinds of link or host; cuts in one or both directions, ten delays and, for hosts, seven rates; background round trips of 0, 5 and 20 ms.
Three nodes deliver while one walks a path whose locks the impaired node has. The limit is 3 s plus the 24 background round trips that the walk can take without a fault.
It does not limit the rate of a single link, or inject two faults. 25 cases may fail for bug 481: the classes that failed on any of 22 seeds. The test itself has one seed.

## Options

| Option | Result |
| --- | --- |
| The coordinator stops renewing after late heartbeats of a node that others wait for | On paper. The catch-up of [36](bugs/36-long-stalls.md#the-slow-node) makes every heartbeat of a busy node late |
| The node abandons whenever it has been awaited for a lease on a link slower than the others' | On paper. Under the main job a node is always awaited, so a round trip of 25 ms would fence it every 2 s |
| The coordinator counts a lease from its previous reply, and shortens the grant | On paper. The trusted lease would need the same correction. Dropping the one overdue heartbeat needs no new safety rule |
| A round trip of L / 8 counts for the first rule | Built and undone. On real links of 128 to 256 kbit/s, none of 6 faults stalled others for over 3 s, against 2 of 6 now. But a node with a steady 0.3 to 0.4 s abandoned its admission for one handoff, and could not connect again. An independent tester saw that in the code |
| One limit of 5 L / 8 for both rules | It fenced a node with a round trip of 220 ms, whose revocation took six round trips |

## What failed

- The coordinator first reported the comparison only in its direct reply. A slow node is listed as silent and gets its lease in a repeated reply, so it never learned of it.
- An overdue heartbeat first still counted for the coordinator's fitness. That postponed the takeover, and fenced a node whose only slow link was to the coordinator.

## Cost

A timer of 20 ms while others use the node's locks, and of 100 ms otherwise. Two counter updates and two reads of the iteration's time for each revocation. 8 more bytes in each heartbeat and reply.
The longest pause that a node survives is one round trip shorter. Two pauses of 0.7 s with less than about 40 ms between them now cost a rejoin if others wait, and so do two of 1 s with 190 ms.
A node with a round trip of 0.4 s cannot connect again within its timeouts. If it abandons its admission, at 0.5 s or for one revocation that takes 7 L / 8, its callers wait until the link is faster.
