# Name locks and forwarding against bucket locks

## Problem

With bucket locks, a delivery caused 0.34 revocations, and waits behind other nodes added 0.4 to
0.7 ms. Two designs could remove those waits. Both were built as prototypes
(`experiments/lock_granularity`), and **bucket locks stay**: name locks gain 4 to 19% when CPU time
is free and lose when it is not, and forwarding loses a quarter to a half everywhere but on one name.

## The prototypes

**Name locks.** Each name has a lock, whose value block says how the name differs from its bucket.
An operation locks the name, and reads the bucket shared, both in one round trip. A background
transaction merges the difference 100 ms later and shares another operation's journal record. A
temporary name is gone by then, so `tmp/` is never written.

**Forwarding.** The buckets of a delivery directory stay with their holders. A node sends its lookup
and its rename of a target to the holder, through the lock server, and returns the source's bucket
and inode meanwhile. The holder runs the ordinary transaction, and can put many in one record.

Both deliver with verified names and bodies, in the simulator and on real mounts. **Neither survives
a crash.** Each would need:

| Name locks | Forwarding |
| --- | --- |
| Journal records for names. The prototype waits for the commit, but writes no such record | An operation id and result in the holder's record, kept until the requester has it, so that a rename runs exactly once |
| A replay that inserts into buckets, and so locks, splits and allocates. Today it only copies images | A way for the requester to read that from a failed holder's journal |
| An order between differences in several journals, and a checkpoint that waits for merges | A reference for a forwarded lookup; the prototype's inode can be freed while it is open |
| Listings and `rmdir` that find every unmerged name. The prototype's listing sleeps for 2 s | The caller's groups, and dirty mapped pages of the source |
| A new format version, and fsck | A new format version |

## In simulated time

Deliveries a second, with a 1 ms flush and 50 µs between FUSE requests. `tmp/` is nearly empty
throughout. `new/` starts empty, or with 200,000 entries. Each cell has the start (the first second
at 0.2 ms, the mean of the first four at 2 ms) and then the steady rate. One seed each. The rows with
8 mounts have 16 nodes, to bound the simulation's time.

| Round trip | Nodes × mounts | `new/` | Bucket locks | Name locks | Forwarding |
| --- | --- | --- | --- | --- | --- |
| 0.2 ms | 64 × 1 | empty | 11,367; 31,086 | 13,676; 32,394 | 9,699; 20,234 |
| | | large | 16,451; 29,549 | 29,984; 31,137 | 12,166; 20,426 |
| | | one name | 393; 490 | 358; 390 | 1,068; 12,068 |
| | 16 × 8 | empty | 17,362; 49,206 | 26,181; 54,092 | 21,384; 36,098 |
| | | large | 30,968; 48,488 | 51,847; 51,960 | 25,815; 36,040 |
| | | one name | 568; 690 | 680; 734 | 1,620; 23,868 |
| 2 ms | 64 × 1 | empty | 440; 7,064 | 782; 8,426 | 679; 3,391 |
| | | large | 1,206; 6,759 | 5,635; 7,777 | 1,124; 3,460 |
| | | one name | 55; 87 | 39; 52 | 72; 176 |
| | 16 × 8 | empty | 905; 13,593 | 1,641; 15,761 | 1,191; 6,777 |
| | | large | 1,406; 12,545 | 14,028; 13,417 | 1,528; 6,794 |
| | | one name | 102; 147 | 174; 208 | 158; 253 |

| For each delivery (0.2 ms, 64 × 1, empty) | Bucket locks | Name locks | Forwarding |
| --- | --- | --- | --- |
| Lock requests | 3.2 | 5.0 | 4.3, and 1.8 forwarded operations |
| Revocations | 0.14 | 0.58 | 1.95 |
| Array requests | 4.2 | 3.1 | 7.4 |
| p99, ms | 11.9 | 9.5 | 17.6 |

Three round trips, a flush and four requests limit 64 mounts to 35,500 and 8,900 a second, so bucket
locks had only 14% and 26% left to gain. Name locks get much of that, and start far sooner in a large
directory, where only `tmp/` had to split. Their revocations move to the merges, off the caller's
path. Forwarding makes the target's lookup two round trips, and moves the source's inode and data,
which otherwise never leave their node. We did not find out why it stays slow on one name at 2 ms.

## On 64 real nodes

Median (range) of three alternating runs of 2 to 3 s on the local cluster, without absorption.

| Deliveries/s | Bucket locks | Name locks | Forwarding |
| --- | --- | --- | --- |
| `hot` | 16,140 (14,189 to 16,419) | 13,747 (12,440 to 15,048) | 8,558 (7,802 to 8,963) |
| One name | 369 (336 to 389) | 319 (273 to 377) | 3,298 (3,028 to 4,395) |

Here a name lock's two further requests and its merge transaction cost more than the waits did.
Forwarding's one win is group commit for one name. [Absorption](one-name.md) gets 2,100 there, and
needs no recovery.

## Cheaper variants

The same simulation, 64 × 1, `new/` empty.

| Variant | 0.2 ms | 2 ms | Revocations at 0.2 ms |
| --- | --- | --- | --- |
| Bucket locks | 11,367; 31,086 | 440; 7,064 | 0.14 |
| Hold a grant for 200 µs or until it changes, so from a lookup to its create or rename | 11,626; 30,974 | 615; 7,152 | 0.14 |
| Hold it for 10 ms or until it is returned, so from a create to its rename | 2,831; 29,277 | 422; 6,700 | 0.10 |
| Return the bucket after a create | 12,782; 28,262 | 929; 5,825 | 0.13 |
| Split when 1 change in 64 waits, not 1 in 16 | 9,980; 31,232 | 841; 7,544 | 0.13 |

None was kept. The minimum hold changes nothing, because the gap after a lookup is short: a `tmp/`
bucket is revoked while its file is written and synced. Holding through that only moves the wait to
the other node. The lower threshold helps only while the buckets are still splitting, and every
listing of a mildly shared directory would pay for it.

Later changes closed the gap, mainly fetching the target's bucket during fsync
(`delivery-cost.md`), and splitting by the length of the queue (`hot-directories.md`). With them,
bucket locks give 25,788; 33,870 and 4,515; 8,623 in that table, above the name locks without them.

## The lock servers' CPU time

`bench/lock-servers 64`, at about 16,500 deliveries a second. Counts are for each delivery.

| Variant | CPU, µs | Sends | Receives | `epoll_wait` |
| --- | --- | --- | --- | --- |
| Three servers (two runs) | 124, 129 | 3.0, 3.1 | 4.0, 4.2 | 2.3, 2.4 |
| 32 consecutive resources share a shard (kept; two runs) | 120, 124 | 2.9, 3.0 | 3.8, 3.9 | 2.2, 2.3 |
| The same, with two servers | 96 | 2.8 | 3.5 | 1.6 |
| The same, with one | 63 | 2.4 | 2.6 | 0.3 |

We expected something to remove in the tables. But the kernel has 71% of the servers' samples: 36%
in `send`, half of that waking the node, 22% in `epoll_wait` and 12% in `recvmsg`. TLS has 10%,
framing and copies about 5%, and the lock tables and value cache about 5%. In a node, the lock
client's functions have under 3%. So the cost is one wakeup for each packet, and it falls by itself
as a server gets busier: one server needs half the time of three, and saturates its thread at about
16,000 a second. The only avoidable packets that we found were those of a batch of new inodes' locks,
which went to every server.
