# Lock service: resynchronisation, turns and memory

`lock-order.md` gives the protocol's outline. These are the decisions below it. Except where a
figure is given, they were made by argument and the alternative was not built.

## One mechanism for reconnection and failover

A lost connection loses grants and releases in flight. Sequence numbers with retransmission would
repair that, but failover needs reports anyway, so a new connection reports too. Two rules make a
report safe within one shard epoch:

- The server sends a node nothing, and queues nothing for it, between the loss of a connection and
  its report. Otherwise a grant could cross a report that then erases it.
- Connections carry a sequence. A connection that the node abandoned may deliver its report after
  its successor's, and would replace newer holds with older ones.

The cost is a scan of the shard's table when a node that has holds reconnects or is recovered. A
list of holds for each node would avoid the scan, and add two pointers to a 4-byte hold.

## Turns

If a revocation were answered before the local waiters ran, a contended node could receive grants
and never use one. If all local callers could use the lock first, a busy node would starve the
rest. The waiters present at the grant therefore get one turn each. Those whose mode the grant does
not satisfy are passed by the others, once: strict FIFO would cost a round trip for each waiter of
a queue that alternates between shared and shared write.

**What failed.** The first version made at most one demotion for each event. A node that held
exclusive, had a local shared-write waiter and was revoked for a shared request kept shared, and
nothing then gave that up. Seed 34 of the random schedules found the blocked waiter. Demotion is
now a loop, and the case has a directed test.

## Values of evicted locks

An evicted lock is released without its value. At 40,000 new files a second, their inodes alone
would send 160 MB/s to the servers and replace the whole 2 GiB cache of four servers every 13 s,
hot directory buckets included. The first reader of such an inode reads the disk instead.

## Where the server's time goes

With a 4 KiB value in two of every three messages, a message cost 3.2 to 6.3 µs of server CPU with
eight requests outstanding on each of 64 connections, and 7 to 14 µs with one. In a profile of the
batched case, OpenSSL had 35% of the server thread's samples and the kernel 25%. The largest lock
function was the value lookup, at 2%. System calls and encryption of values, not the tables, are
what to reduce next.

## Validating value blocks

A page from the disk was checked, and one from a grant was not, so a defect in a lock server's memory
could have been journaled as the truth. The lock client now checks each value on both sides of a handoff.
That also covers the readers of a lock's cache that use no transaction.

The checksum and the address need no reference. The version does:

| Reference | Verdict |
| --- | --- |
| The page on the disk | Exact, but that read is what the value block saves |
| A version that the server stores beside the value | A server that keeps a stale value keeps its version too |
| The last version that this node received or released (chosen) | Independent of the server, and costs no message. It misses a stale page whose successor the node has not seen, or has forgotten |

The first node that detects a bad value makes the server drop it, which protects the nodes that could not.
A length query returns no page, so a listing still trusts the server that a bucket is empty.

## Throughput of one server

By `build/lock_benchmark NODES WORKERS`. These are five runs each on a 32-core AMD EPYC machine that was busy with other work (load
average 12 to 18), with glibc's allocator:

| Arguments | Messages a second, median (range) | Grants a second, median |
| --- | --- | --- |
| `64 1` | 100,000 (71,000 to 140,000) | 33,000 |
| `64 8` | 175,000 (148,000 to 311,000) | 58,000 |

Acquiring and releasing a cached lock took 34 to 78 ns, or 15 to 32 ns with `try_acquire`.
