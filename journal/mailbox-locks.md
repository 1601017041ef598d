# The lock traffic of a message's life

## Problem

A delivery to a shared directory makes 12 sends. A message that is delivered to one of many Maildirs, listed, read and unlinked makes 39 to 54.
For each message on 16 real nodes, with 5,000 Maildirs at 1,500 a second and one consumer for each node:

| FUSE requests | Records | Lock requests | Revocations | Batches of home writes for a handoff | Probes for a directory's time | Sends |
| --- | --- | --- | --- | --- | --- | --- |
| 65 | 4.05 | 8.97 | 1.97 | 3.35 | 5.77 | 54.5 |

## Deferred returns

A mailbox that several nodes write in turn returned its root after each change, with a home write and a release in packets of their own.
Both now travel with later packets, as a shared directory's buckets do, unless a writer has recently waited for that root.

Sends for each message in `simulate-deliveries --nodes 16 --mailboxes 3000 --round-trip 200`, third second, one seed:

| Deferred after | Consumers, 6,000/s | None, 6,000/s | Consumers, 100/s |
| --- | --- | --- | --- |
| No change | 39.0 | 16.9 | 70.9 |
| A removal | 37.3 | 16.1 | 67.6 |
| **Any change** | 35.9 | 14.8 | 70.1 |

The guess was that an idle node would keep the lock, so that the next writer had to revoke it. At 100 a second the revocations were 2.3 before and 2.0 after,
and the median was 5.2 and 5.0 ms, so no rule for idle nodes was added.

## What remains

The aim was half, and this is 8% to 12%. The four records and the consumer's read are 10 sends. Each of the six or so pages
that a message moves between nodes costs a request and a grant, one after the other. Halving those needs a root inside its inode or a body
beside it, which change the format, and were not built.
