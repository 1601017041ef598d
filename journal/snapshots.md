# Snapshots of a running volume

## Problem

A consistent backup needed an outage, or a storage snapshot that the operator made by hand and that had to hold the image and its log at one instant.
Reading one file of it needed a second full copy, `take-over`, `restore` and a scratch cluster.

## Where the copy-on-write happens

| Option | Verdict |
| --- | --- |
| In the filesystem's format | Not built. Every node writes pages in place, so each first write after a snapshot would need a cluster-wide allocation on the delivery path |
| In the block server | Not built. It would be a second implementation of what XFS, LVM and every array have, inside the one process that all nodes share |
| **In the storage, while the block server holds its writes** | Chosen. The delivery path gains one uncontended mutex for each batch of disk writes |

## What is held

Holding the nodes' requests does not suffice, because the checkpointer and the committer change the two files by themselves. The hold is therefore a `WriteGate`
below them, in front of the owner's lease. What it freezes is what a killed server leaves, a state that the crash tests already cover, and that has every acknowledged write.
Nodes take no part, so a dead or slow node cannot delay a snapshot.

Two reflinks without a hold were rejected by reading. With the log first, a checkpoint can put newer blocks into the image, and replay then undoes part of them.
With the image first, the log's tail can pass what the copy lacks.

The server ends a hold by itself, and the release says whether it did. A paused or killed command therefore costs a second, and never gives a snapshot that it believes consistent.
The next hold waits twice the previous one's duration, since failed attempts in a loop would otherwise leave no time to renew a lease.
Three holds of 1 s in a row under load, with the lease of 2 s, fenced nobody (`SlowCapturesAreAbandonedAndFenceNobody`).

One `cp --reflink` under the hold was too slow for a fragmented image; [761](bugs/761-snapshot-needs-time-and-space.md) has what replaced it.

The command checks the captured owner record against the boot id of the server that it held. Without that, a wrong `image` would give a copy of another running volume, made with no hold.

## Free space

The check demands the whole allocated size of the image and its log. A fraction would suit most days, but a full copy-on-write filesystem stalls readers too, and a mail volume reuses its freed blocks all the time.
The check does not reserve anything: growth of the sparse image, and other files, can still fill the filesystem.

## Mounting

| Option | Verdict |
| --- | --- |
| A read-only filesystem without locks and journal | Not built. It would be a second reader of the format, beside the node and fsck |
| **The ordinary servers and one node, over fsck's in-memory overlay** | Chosen: about 100 lines. Recovery is the code that every crash test runs |

The overlay gets a new incarnation, as in `restore`, so the one lock server needs no majority of the original ones. A mount takes about one lease for that reason.

## Not measured

The time of a reflink of a large, fragmented image, which decides where the 1 s suffices; the delivery rate after a snapshot, while blocks are copied; btrfs; real LVM, ZFS or an array.
The tests use XFS on a loop device, and a script in place of `snapshot_command`. The NBD export does not report holes yet.
