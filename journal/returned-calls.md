# A call that has returned stays done

> The receipts that this entry describes are gone: every change is now durable before it returns. See
> [bug 1](bugs/01-block-kill-loses-returned-calls.md) and [one flush](one-flush.md).

## Problem

A create, unlink or chmod returned as soon as it was in the node's memory. If the node was then
fenced, its rejoin applied the lost operations again, by name. Other nodes had acted meanwhile, in a
state without them. Four short tests on real mounts showed the result: an unlink removed another
node's new, synced file; an old chmod replaced a later one; two `O_EXCL` creates both won; and a
closed file lacked its tail when another node delivered it.

Neither checker had objected, because both had been taught to expect the redo. With the promise in
its model, the simulator failed the old code on 72 of 200 seeds.

No test at redo time can help. The second `O_EXCL` has already returned success when the first node
comes back. The change has to be somewhere that recovery sees *before the call returns*.

## Design

A record has two states. It is **received** when the array has it, and then survives a fence or a
crash of its node, because replay flushes first. It is **durable** after a flush.

| Call | Returns when its record is |
| --- | --- |
| rename, link, fsync, fallocate, unlock | Durable, as before |
| Any other change of a name or attribute; close of a written file; the write-back of a mapped page | Received |
| write | In memory |

A local caller that reads such a change waits for the same receipt, or it could see a change that is
executed again with another result. Lookups wait only for their own name.

The redo of names and attributes is gone, and with it the inode aliases for files that a rejoin
created at another address. What is left is the buffered write to an open file. It is repeated if the
inode has the ctime and change count that the write found, and it restores its original time, so the
next buffered write finds what it expects. The count alone would let a late write replace another
node's `utimensat`, or land in a file that another node has already delivered.

### Receipt without a flush

The received records must be a prefix, since replay stops at a gap. The reply to a durable write takes
a flush time, so a create behind another thread's fsync would wait for that flush, inside the
kernel's serial section. The block server therefore promises to accept a connection's writes in order.
The reply to any later write then proves the receipt of all earlier ones. If a create shares its
record with an fsync, the node sends the record's last sector again, as a plain write, to get such a reply.

The next durable write starts at the first record that is only received, and so sends it again. A flush
command would save those bytes. It would also be a second request and reply, could start only after the
plain write's reply, and covers the writes of all nodes. It was not built.

### Restart of the block server

A restart may lose received records. Each node keeps them, and already got a ticket to trim its journal
before the full replay. It now writes them again under that ticket. That is safe whenever the journal is
still open, because no lock that covers them has left the node. The coordinator hands a ticket to
every node that connects before the old leases have ended, and retries a failed one.

A node that was paused or cut off at that moment finds its journal closed too early. It exits, because
its callers have been told of changes that no longer exist. That needs two faults within 20 ms of the call.

Two alternatives were rejected by reasoning. Waiting for an absent node without limit turns a node's death
into an outage. Keeping the admissions across the restart needs a second recovery protocol (`recovery.md`).

### An older image

The same moment shows whether the image has lost *durable* writes: each node reads the header of its
last durable record. Journal ids now rise by random steps, so an id that is not the node's own tells
an older image from a later process with the same node id.

That misses a copy whose only later writer has since died. So the coordinator also flushes its view
record once a second and reports it to the nodes, and no lock server stands for coordinator on a record older than a node
knows. The cluster then waits instead of failing: nothing has been written to the wrong image, and
service resumes when the right one is back. An exit would be undone by the service manager's restart, which
has no memory.

## What the round trip costs

`simulate-deliveries --nodes 8 --request 30 --duration 6`, with a 1 ms flush and free CPU. Deliveries in
the last second, median of five seeds. The code is in `experiments/create_receipt`.

| A create returns | Round trip 0.1 ms, one mount | 0.1 ms, 8 mounts of 2 threads | 2 ms, one mount |
| --- | --- | --- | --- |
| At once (wrong) | 5,171 | 32,592 | 1,444 |
| After a flush | 3,265 | 25,614 | 934 |
| After its reply and all earlier ones | 3,708 | 26,001 | 1,039 |
| **After its reply, with ordered acceptance** | 5,064 | 31,807 | 1,041 |
| At once, and the first write waits (wrong) | 5,272 | 31,919 | 1,437 |
| After a further request outside the serial section | 5,731 | 31,804 | 1,412 |

So the round trip costs 2% on a local network, and 28% at 2 ms, where it is the fourth of a serial
section. Ordered acceptance gains 37% and 22% on a local network, and nothing once the round trip
exceeds the flush. A delivery also gets about two more sends, and one more FUSE request for its close.

The last row hides the round trip, and cannot be made right. The kernel sends no request between CREATE
and the return of `open`, unless CREATE is refused for the whole mount and it falls back to MKNOD and
OPEN. MKNOD carries no `O_EXCL`, so the loser of a plain `O_CREAT` race would get EEXIST, and a real `mknod(2)` has no OPEN
to wait in. Why that row beats the first one at 0.1 ms was not investigated.

The record cannot travel with the lock request either, because it holds the bucket that the grant brings.

## What went wrong

- Background transactions at first hid their pages until receipt too. Each step of a long truncation
  then waited a round trip for the step before. They return to no caller, and now hide nothing.
- The periodic flush of the view record renewed the lease of a paused node once a second, for ever:
  each flush answered the nodes whose last heartbeat was a join. A membership test caught it.
- After a lost write, `open(O_TRUNC)` failed with EIO if it went through CREATE, where it has no handle
  yet. The strict model found that in 7 of 600 seeds.
- Every close now sends FLUSH, also that of a child which only inherited the descriptor. Tests that
  started a process while a node was paused hung.
