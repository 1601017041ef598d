# Faults at the peak

## Problem

After a fault under the highest load, no survivor may stall for over 3 s, and p99 must be normal within 5 s. `bench/faults` measures that.

## A slow lock server

A lock server that ran for 10 ms in every 100 ms answered every heartbeat in time, so it kept its third of the shards. With 8 nodes at 1,000 deliveries a second,
the rate halved and p99 grew to 2 s for as long as that lasted. The longest stall was only 0.2 s, so no limit on stalls would have shown it.

| Option | Verdict |
| --- | --- |
| The server measures its own event loop | On paper: it misses a slow link, and a busy machine makes all servers slow at once |
| The coordinator drops a server that nodes report | On paper: it needs a second rule for a slow coordinator |
| Each node compares its heartbeats' round trips, and a server that most nodes report hands over as in a planned stop (chosen) | One rule. A delay of the node, or a load that all servers share, makes none 8 times slower than another |

The server stays connected and keeps its vote. It asks for its shards again after 5 leases without reports, or as soon as no other server can take them.
One that is slow only under load therefore returns every 11 s, at the cost of two moves of its shards.
With the thresholds removed, servers stood aside about 6 times in each seed of the simulator, and 150 seeds passed.

[A node behind a slow link](bugs/36-long-stalls.md#the-slow-link) has its own entry.

## Wrong guesses

The first cut-off node was fenced only after 3.5 s. The packet filter matched the process's group, and a socket that has been closed has none, so
a heartbeat that TCP retransmitted after the close renewed the lease. The filter now remembers each connection, and the fence follows after 2.0 s.
