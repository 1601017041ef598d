# Faults at the peak

## Problem

After a fault under the highest load, no survivor may stall for over 3 s, and p99 must be normal within 5 s. `bench/faults` measures that.

## Results

a9fba7c5, in the set-up below, for 10 s at 20,000 deliveries a second. The first run offered 25,000, and had a p99 of 0.65 s before its fault, so the rate was lowered.
No run had an error or fenced a healthy node. Each cell has every run.

| Fault | Longest stall, s | p99.9, s | Above 100 ms, % | p99 is normal after, s |
| --- | --- | --- | --- | --- |
| `node-crash`, two runs | 0.18; 0.19 | 0.035; 0.025 | 0.01; 0.01 | No interval's p99 exceeded 39 ms. The script prints 5.9 and 3.4, for later noise |
| `node-kill` | 1.85; 1.90; 1.93 | 1.34; 1.51; 1.57 | 1.4; 1.6; 2.4 | 2.7; 2.7; 2.9 |
| `lock-cut` | 1.05; 1.09; 1.02 | 1.04; 1.07; 0.99 | 27; 25; 30 | 3.9; 4.4; 4.6 |
| `block-restart` | 1.13; 1.11; 1.17 | 1.33; 1.25; 1.43 | 46; 38; 53 | **5.7**; 4.9; **6.4** |
| The same, and one node knows 100,000 directories; one run | 1.31 | 3.24 | 45 | **More than 8.7** |
| `block-failover` at 10,000 a second, on tmpfs; one run | 2.22 | 2.36 | 88 | **More than 9.1** |

- A killed node delays as few deliveries as a paused one. The 44% below came from the backlog before that fault. Its stall is the lease, and 27 to 38 ms of replay.
- `lock-cut` is 1.0 s until the view drops the server, and then a backlog that drains at 21,000 to 33,000 a second.
- `block-restart` is 0.43 s until the server has read 330 MB of its log, 0.23 s for the election and the verification of the journals, 0.28 s of replay, and about 0.2 s for the rejoin.
  For the next 1.5 s the cluster makes only 16,000 to 26,000 a second, so the backlog drains late. Cold caches are the likely cause; that was not measured.
- The node with 100,000 directories was still 3 s behind at the end. It shares its CPU with two other nodes and their callers. [Bug 482](bugs/482-rejoin-slows-a-node-with-many-directories.md) removed the miss only where the node has spare CPU time.
- Through loop devices the cluster drains at 13,000 a second. With `group_sync` a delivery costs 6.4 device writes of 32 kB in all, and 1.7 reads of the owner record (16 nodes).
  The guess that the loop driver's one worker is the limit was not confirmed: no kernel thread exceeded 24% of a CPU, although that work moves between threads. The cause is open.

### The first measurement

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
In three alternating runs at 2,500 a second, the survivors' longest stall fell from 1.86, 1.94 and 2.01 s to 0.18, 0.22 and 0.20 s, and the delayed share from 4.7 to 10.8% to at most 0.16%.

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
