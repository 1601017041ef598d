# Faults at the peak

## Problem

After a fault under the highest load, no survivor may stall for over 3 s, and p99 must be normal within 5 s. `bench/faults` measures that.

## Results

29ca7d2 on 32 virtual CPUs, 64 nodes of 8 mounts, bound, `continuous`, 50,000 entries, 20,000 deliveries a second for 11 s. **One run of each fault.** The highest rate was 33,600.
No run had an error or fenced a healthy node. A new block server admits every node once more, which is not counted.

| Fault | Longest stall | p99.9 | Above 100 ms | p99 is normal after |
| --- | --- | --- | --- | --- |
| `node-kill` | 2.10 s | 2.59 s | 44% | **6.7 s** |
| `node-pause` | 1.95 s | 1.56 s | 2.0% | 3.2 s |
| `node-cut` | 1.98 s | 1.57 s | 2.2% | 3.1 s |
| `node-slow` | 0.21 s | 0.32 s | 3.3% | No effect is visible |
| `lock-kill` | 0.36 s | 0.32 s | 6.2% | 1.4 s |
| `lock-pause` | 0.98 s | 0.95 s | 19% | 3.2 s |
| `lock-cut` | 1.00 s | 0.98 s | 34% | **5.7 s** |
| `lock-slow` | 0.51 s | 1.38 s | 37% | 4.7 s |
| `block-restart` | 1.20 s | 1.28 s | 36% | 4.9 s |
| `block-failover`, on tmpfs | 2.19 s | 5.9 s | 100% | **Not shown** |
| `block-pause-failover`, on tmpfs | 2.14 s | 6.2 s | 100% | **Not shown** |

- Every stall is within 3 s. The return of p99 is missed twice. A backlog drains only at the spare capacity, which was 6,000 to 12,000 a second, so the 5 s cannot hold nearer to the highest rate.
- `node-kill` and `node-slow` already had a backlog before their fault, with a p99 of 0.8 and 0.3 s. In the first, the host delayed the CPUs for 85 s in all. Neither was repeated.
- The failovers need a block device. Through loop devices and `group_sync`, the cluster made only 12,000 to 16,000 a second, so those two runs were overloaded throughout.
  Whether the loop driver, the commits or the confirmations of the ownership limit that was not examined.
- Offered 90,000 a second, the cluster made 33,620, between 31,000 and 35,000 in each half second, with a longest stall of 83 ms. The generator has 512 threads, which bounds the calls in progress.

## A crashed process

A node's death costs 1.8 to 2.0 s of its lease, up to 50 ms until the coordinator's next tick, and about 45 ms for the fence, the replay and the release. Only the lease can be saved,
and only with proof that the process is dead. A closed connection is none. The supervisor has that proof, because it starts a successor only when the process has exited.

| Option | Verdict |
| --- | --- |
| The supervisor tells the coordinator | On paper: it has no network code, and would need the key's connections and a new message |
| The successor inherits the instance and the join count, and abandons the admission (chosen) | To the lock servers it is the same process, so the rules for abandonments, block-server restarts and power fences apply unchanged |

Two things on the machine relied on the lease. The notifier drops a mapped file's pages when the lease ends, so a process that had any such file leaves no identity, and all wait as before.
And a killed helper thread that already has its reply could apply it after the successor had ended the entries' timeouts. The successor now first waits until each thread of its predecessors has
exited or sleeps. No test holds such a thread off its CPU. File locks need nothing: their holders were already killed after the successor's admission, and no call of theirs is answered before.

With 16 nodes on a busy machine, the successor started 125 ms after the kill, the journal was replayed after 190 ms, and the node served after 230 ms.

## A rename that waits for a dead node

It holds the kernel's rename mutex, and so blocks its mount's other renames until the fence. That remains. The only way out of the mutex is ESTALE, and the kernel repeats a call once.
Racing renames already need that repetition, so using it here could give a caller an error. With 8 mounts for each node, a paused node delayed 2% of the deliveries.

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
At the peak it handed over 1.9 s after the fault began.
With the thresholds removed, servers stood aside about 6 times in each seed of the simulator, and 150 seeds passed.

[A node behind a slow link](bugs/36-long-stalls.md#the-slow-link) has its own entry.

## Wrong guesses

The first cut-off node was fenced only after 3.5 s. The packet filter matched the process's group, and a socket that has been closed has none, so
a heartbeat that TCP retransmitted after the close renewed the lease. The filter now remembers each connection, and the fence follows after 2.0 s.
