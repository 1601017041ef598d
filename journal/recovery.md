# Recovery: the argument

## Problem

Locks move between nodes without a flush, so the disk alone may be stale after a crash. Any
process may crash, pause or be cut off, the one that performs recovery included. There must be no
second consensus system.

## Membership

The view (`src/membership/view.h`) lives in one block of the volume. One lock server is the
coordinator. It changes that block only by compare-and-write, and tells others of a view only after
the write. It also rewrites a counter there several times a second, which is its own lease: another
lock server takes over after it has seen the block unchanged for longer than that lease.

A node's lease runs from the time it *sent* a heartbeat. The coordinator expels it no sooner than
the lease plus a drift margin after it *received* that heartbeat, and answers heartbeats only
within its own lease. A new coordinator counts every node as renewed at the takeover. A broken
connection proves nothing, since the node may still answer from its cache, so the lease is always
waited for unless the same process says that it has abandoned its admission.

The order for a failed node is:

1. The coordinator fences the slot, which yields the slot's next registration.
2. It publishes the node as *recovering* with that generation.
3. It gives the registration to any connected node process, which replays the journal on a
   connection registered with it. To reassign the work, the coordinator fences the slot again, so a
   paused replayer can write nothing late.
4. It publishes the node as *absent*. Only then do lock servers drop the node's locks.

Fencing is always safe, so a deposed coordinator can cost time but not correctness; everything else
that it does needs a compare-and-write, which fails.

A registration includes the block server's boot id. After a restart of the block server, which may
have lost plain writes, every writer is therefore fenced. The coordinator publishes a view with no
members, waits one lease unless the last view was intact and empty, has all journals trimmed and replayed
under a registration of a dedicated slot, and admits nodes again. A cold start is the same case.
Having each node rewrite its own unflushed pages would stall less, but would need a second recovery
protocol, with a barrier before any read and a rule for nodes that die in the middle of it.

Building it changed four details, which `membership.md` explains: a view is announced after a plain
write and only admissions wait for its flush; the node, not the coordinator, applies the drift
margin; a takeover is safe at any time; and after a block-server restart the lease wait ends once
every member has abandoned its admission.

## Replay

Replay flushes first, because a record can be visible and not yet durable. It reads records from
the checkpoint up to the first invalid one; the journal's random id is in each checksum, so an
older record never continues a newer journal. It then writes data, then pages, flushes, and closes
the journal with the last sequence. The *final* state of a page is the valid image with the highest
version among the disk and the journals being replayed.

**Pages.** An image is written if it is final and the disk's is not. While other nodes run, a disk
page that is older or invalid is still locked by the dead node, since a lock leaves only after the
home write. The exception is a chunk that has since changed kind. An inode, extent node or
directory page is therefore skipped unless the final header of its chunk has the matching kind and
a version floor below the image's version. Replay reads the page *before* the header, and a node
writes a converted header home before it uses the chunk, so file data is never taken for a torn
page.

**Data.** A journaled block is written, in journal order, if the final inode is live (by the rule
above) and has the block's `data_epoch`. While other nodes run, the disk's inode may lag behind a
live node's, so there is a second condition: the disk's inode is invalid or older than the inode
image in the block's record. Data goes home before its inode, so otherwise the block is already
there. After a power loss that order means nothing, but then no node runs and the epoch is exact.

**Reuse.** A freed unit returns to a bitmap only after the freeing record is durable and the node's
pending home writes have completed. No late write can land on its next user.

**Trimming.** A checkpoint writes home the latest *durable* image of each page, flushes, and moves
the journal's start. Images are immutable, so it needs no lock. A page that a power loss tears or
loses was not flushed, and so is still in the journal of the node that wrote it.

## Rejoin

A node that loses its admission cancels all work, drops all caches and joins again. The closed
journal's header tells it the last record that took effect. An operation that was waiting for a
record up to that one returns its result; any other runs again. The first design applied again, by name, the operations that had returned
without being durable. That destroyed other nodes' work; `returned-calls.md` has what replaced it.

No local caller is shown a rename or link before it is durable, because it could otherwise see the
rename undone.

The first version told the coordinator of an abandoned admission only with the next join, and a node
joins only once it can reach the array and every lock server. A node cut off from the array
therefore kept its locks for the whole partition: the history checker measured survivors' stalls of
4.3 and 6.2 s. It now reports the abandonment at once.
