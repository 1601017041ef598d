# Nodes that stall or die

> Not in the product. This describes the [unreleased rewrite](README.md).

## Problem

A node that was stopped for 1.7 s and ran for 2 ms, repeatedly, sent a heartbeat in each run and kept
its lease of 2 s. To answer a revocation it needs a turn for its own waiters, a flush and a write in
place, and each took one period.

## Options

Only the last was built. The others were rejected by argument.

| Rule | Verdict |
| --- | --- |
| A lock server reports a holder whose revocation is older than a lease | A healthy holder is that late whenever it waits for a dead node's lock or for a slow array, and a server cannot tell. A caller that needs two revocations of 1.7 s each would still miss 3 s |
| The coordinator extends a lease by two heartbeat intervals for each heartbeat | A slow network at the coordinator would fence every node |
| The node gives up its admission after its second stall | That is 3.4 s after the fault |
| **The node measures its own stalls, and asks for a shorter lease** | It ends about one lease after the node last ran steadily. Load, the network and the array do not enter the rule |

A timer ticks ten times in a lease, and a tick that is a whole interval late is a stall. The shortest
lease is a quarter, so a node survives one pause of less than a lease. The coordinator never shortens a
lease that it has granted, so safety does not depend on the rule.

A node that runs steadily and is slow to answer for another reason, such as a link that is slow but
not silent, is not fenced.

**What failed.** The node itself at first delayed its next join after two stalls. In the test it was
admitted again between its stalls all the same, probably because it had begun to join after the first.
The coordinator now admits no node that reports a stall. That adds 0.2 s to the rejoin after a long pause.

## Measured

`bench/stalled-node 4 300`, two runs each on a busy machine.

| | Longest delivery on a healthy node | Fenced | Fenced under twice the peak rate |
| --- | --- | --- | --- |
| Before | 10.0 s; 11.5 s | Nobody | Nobody |
| After | 2.05 s; 2.11 s | The stalling node | Nobody |

## The share of deliveries that one death delays

A dead node holds k of B buckets for a lease. A mount that makes r deliveries meanwhile meets one with a
probability of 1 - exp(-rk/B), and the kernel then blocks all its other renames. The node cannot prevent
that, so only k, B and the time can change.

`simulate-deliveries --round-trip 200 --request 30 --mounts-per-node 8 --threads 2 --fault kill`, at 625
deliveries a second for each node, counts those later than 25 ms, the backlog included. The shares are
of the survivors' deliveries in 2 s.

| Variant | Nodes | Share for each seed |
| --- | --- | --- |
| One host name, 300,000 entries | 64 | 39%, 42%, 54%, 61%, 65%, 76% |
| One host name, an empty directory | 16 | 35%, 42%, 61% |
| The same, returning each bucket at once | 16 | 26%, 34%, 46% |
| A host name for each node, with host groups | 16 | 0, 0, 6% |

Returning at once gives each release and each write in place a packet of its own, and is not the default.
