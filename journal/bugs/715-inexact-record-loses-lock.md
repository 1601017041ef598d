# A lock was lost for another range of its file, or for a collision of hashes

Partly fixed.

## Found by

Known from the design of the record (`24-uncontended-lock-lost.md`), and listed in a review of the open limits.

## Symptom

A node is silent, and meanwhile a lock server crashes or the block server restarts. The node then loses a lock that nobody
has taken, and kills its holder, if another node has locked a different range of that file or a file with the same hash.

## Cause

Both records of other nodes' uses, in memory and on the volume, had only a hash of the file.

## Fix

The memory of a live node now has each file, range and type, and the question carries the asker's ranges. A node records
them only while some node may have locks to reclaim. It keeps the later half when it has 131,072, and then confirms
nothing to a node that has been absent since before the erased ones.

## What remains

A node that has ended or is silent answers only through the 3 KiB of its slot. An exact record there needs unbounded
space, and so a new format. That was not built. It takes three faults at once: two nodes and a server.

## A failed attempt: record only the contested uses

A lock server that has had every node's locks knows whether a grant contradicts one. In
[this patch](../../experiments/uncontested_file_locks/uncontested.patch) its reply says so, and the node records nothing otherwise.

| Order of events while the holder's node is silent | Result |
| --- | --- |
| Another node locks 10,000 other files and ends, and then the lock servers crash | No lock is lost, and those files cost no durable write. The 147 simulated tests of file locks pass |
| The lock servers crash, and then that node locks the files and ends | Locks are lost as before: a new server does not know the silent node's locks, so every use is recorded |

The second order is the likelier one, because a machine that runs a node and a lock server silences both at once. So is a server that
has started while some other node is dead for good. The patch was not merged: it would leave the bug open, and a mistake in it
gives a lock to two holders, where the bug kills one. Two such mistakes were found by reading, and by no test, and the patch guards against them. The report of another
process with the silent node's id erases that node's records, and it can replace a report that never came.

Covering the second order needs the new server's own exact record of its grants, and a way to tell those from the earlier ones in the
slot's bitmap, whose sectors have no free byte. No record of a fixed size can be exact, since a node can lock any number of files.

## Test

`OtherRangeTest` and `ExpiredLockProposalTest.LiveNodeThatHasLockedManyOtherFilesCostsNoLock`.
`FullMemoryOfALiveNodeRestoresNoLockThatWasTaken` covers the erasure, and
`EndedNodeThatHasLockedManyOtherFilesCostsNoLock` is the expected failure of what remains.

## Cost

Up to about 12 MiB on a node while another one is absent, instead of 4 MiB at any time.
