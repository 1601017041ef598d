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

## Test

`OtherRangeTest` and `ExpiredLockProposalTest.LiveNodeThatHasLockedManyOtherFilesCostsNoLock`.
`FullMemoryOfALiveNodeRestoresNoLockThatWasTaken` covers the erasure, and
`EndedNodeThatHasLockedManyOtherFilesCostsNoLock` is the expected failure of what remains.

## Cost

Up to about 12 MiB on a node while another one is absent, instead of 4 MiB at any time.
