# Membership: timing and decisions

## Problem

`recovery.md` gives the order: lease, fence, replay, regrant. This entry gives the timing that keeps
one fault below a 3 s stall without fencing a healthy node, and the choices that it left open.
L is the configured lease, 2 s by default. The constants are in `src/membership/timing.h`. The rules of elections have since been replaced by
[one order of fitness](fitness.md).

## Arithmetic

| Interval | Value | Default | Reason |
| --- | --- | --- | --- |
| Lease, at the coordinator | L from the heartbeat's receipt | 2 s | |
| Lease, at the node | 0.9 L from its sending, less the age of the coordinator's last write | 1.7 to 1.8 s | 0.9 < 0.95 / 1.05: both clocks may be 5% off |
| Heartbeat | L / 10 | 200 ms | A node normally has 0.75 L left when its coordinator fails |
| Write and poll of the view record | L / 20 | 100 ms | |
| Coordinator's lease | L / 4, of which it uses 0.9 | 500 ms | Several writes may be late |
| Takeover | 8 unchanged polls; 3 if the coordinator is not connected | 800, 300 ms | Within the nodes' 0.75 L |
| Silent lock server or replayer | L / 2 | 1 s | No lease is involved |
| Least gap between views | L / 200 | 10 ms | Batches joins |

The drift margin is taken from the node's lease instead of being added to the coordinator's wait.
The stall for a node is then L, up to one tick (L / 40) and the replay, not 1.1 L and the same.

Longest stall in `single_fault_test.cc`: simulated time, 20 seeds, clocks up to 5% off, a replay of
400 ms. It ends when every survivor has the view that replaces the victim, so for a lock server it
excludes the nodes' reports. No survivor is without a lease at any time.

| Fault | Node | Lock server | Coordinator |
| --- | --- | --- | --- |
| Killed | 2,578 ms | 211 ms | 405 ms |
| Powered off, paused, cut off, or cut off outbound | 2,578 ms | 1,072 ms | 1,045 ms |
| Cut off inbound (one more heartbeat arrives) | 2,762 ms | 1,281 ms | 1,255 ms |
| Cut off from the other role only | 2,551 ms | 1,523 ms | 1,521 ms |

A node that fails together with the coordinator stalls the others for 2,571 ms (`DoubleFault`). It
was 3,102 ms while a successor also waited out its predecessor's own lease.

One run on real processes (64 idle nodes, 3 lock servers, loopback TLS, a busy 32-core machine,
empty journals) agreed: 1.87 s for a killed node, 1.91 s for a stopped one, 0.84 s for a stopped
coordinator and 0.33 s for a killed one. All 64 nodes joined a new volume within 0.36 s. Most of that
was the lock servers' TLS handshakes, about 5 ms each with the P-384 group that the host's OpenSSL
configuration preferred.

## Decisions

**Every process sends heartbeats to every lock server.** With connections to the coordinator alone, a
takeover needs discovery and a handshake from each node within the remaining lease, and a candidate
cannot know whether nodes can reach it. The mesh costs 5 small messages a second on each connection.
A heartbeat is sent only after the previous one was answered, which turns a one-way partition into
silence.

**A takeover is safe at any time.** The predecessor's last write started before the successor read
it, and it shortens each lease that it grants by the age of that write, so all end within L of that
read. The successor expels nobody before then. The age is subtracted after the drift margin: in the
other order, a slow clock at the predecessor would use up the margin. When to take over is therefore policy. The record says how
many nodes the coordinator hears, and a server that hears more than twice as many replaces it. The
alternative, in which the coordinator resigns when it hears nobody, leaves a coordinator on the
minority side of a partition to fence the majority. By the same rule, a lock server that hears fewer
than half as many nodes as the coordinator loses its shards.

**A planned stop is a takeover on request.** A stopping lock server says so in its heartbeats, and a
coordinator also in the record, where a restarted sole server finds it. It keeps serving until a view
omits it, so a failed handover costs only what a crash does. Since any takeover is safe, the model
needs no new step. Three intervals that a planned change waits for no longer grow with the lease, and
a node sends a heartbeat when the coordinator changes. With a lease of 600 s, each restart in the
simulator then takes under 0.5 s. A list of lock servers that may differ between processes was not
built: the coordinator would have to know that every node can reach a new server, and spare entries
give the same result.

**Timeouts count listening time.** The coordinator's clock for expulsions advances at most L / 10
between two ticks, and elections count polls. Restarting all timeouts after a pause would be simpler,
but a coordinator that is starved once a second would then never expel a dead node.

**A view is written plainly and flushed afterwards.** Writes of the record are serial, so a durable
write that is slow under load would block the coordinator's own renewals and cause a takeover, whose
write is as slow. Whatever loses a plain write also changes the boot id and voids the view. Only one
inference rests on durability: a record with no active node needs no lease wait. An admission, and the
reply to a departure, therefore wait for the flush.

**The record holds a token for each admission**, which names the process and its call of `join`. Any
coordinator can then tell a repeated request, the same process abandoning its admission (no lease
wait) and another process (lease wait) apart. The tokens also shorten a block-server restart: when
every member has abandoned its admission, the lease wait ends. A token has 32 bits because 256 longer
ones do not fit in the block; two processes with one node id are confused with a probability of about
the number of their joins in 2^32.

**A duplicate id is refused on evidence, not after a timeout**: after four heartbeats, or three writes
of the record, by the original since the duplicate appeared. A restarted process is never refused,
because its predecessor has at most one heartbeat in flight.

**Only the lease and the number of lock servers must match.** Addresses may differ between machines.

## What failed

- With one flush at a time, an admission waited behind the flush of an unrelated view. Four may run.
- A coordinator that was cut off from everyone dropped the healthy lock servers just before it was
  replaced, so all shards moved twice. It now drops none while it hears fewer than half the members.
- One Spin model with both timers and lock messages did not finish in 200 s. `model/lease.pml`
  (2,388 states) now verifies what `model/recovery.pml` (4.0 million) assumes.

## Limits

- A node that reaches other lock servers but not the coordinator is expelled, unless one of them hears
  more nodes than the coordinator. Lock servers do not relay heartbeats.
- A journal that can never be replayed keeps its node's locks held. The ticket is reissued every L / 2
  and each failure is logged.
- The models omit rejoin and block-server restarts. `random_fault_test.cc` covers both; 8,000 seeds
  of 60 faults each found no violation (`MEMBERSHIP_SEED_COUNT=1000`).
