# Discarding freed space

## Problem

A sparse image only grew. A discard must never hit a unit that has been reallocated or that replay
reads, and must not slow deliveries: on ext4, punching a hole locks the image's inode against all
writes.

## What may be discarded

Exactly what a node could overwrite with file data now, so the argument in `recovery.md` applies
unchanged. That is the body of a free chunk, once its header is at home, and free blocks whose kind is
data. The region's lock is held until the reply.

A free unit in a block of inodes or pages is excluded. It holds a tombstone, and without that, replay
would restore an older inode from another journal and write its data over the blocks' next owner.

The simulator fills discarded ranges with garbage, and its scenarios use delays of 1 to 500 ms. 1,000
seeds discarded 12.7 GB with no failure.

## When

| Option | Result |
| --- | --- |
| When the free queue drains | Not built. At peak, 2 GB/s would be punched and allocated again. |
| A command that sweeps the volume | Not built. The image would not shrink by default, and each sweep costs time in proportion to the volume. |
| **After a chunk has been unchanged for 10 s** | Chosen. |

Allocation prefers the chunks that were just freed, so steady traffic never reaches the delay. With 4
nodes and consumers, 17,000 deliveries in 40 s (0.9 GB written) caused no discard. Removing a file of
1 GiB took the image from 1,029 to 9 MiB, in 128 requests of 21 ms each on a heavily loaded machine.

All nodes free into the same chunks. Each remembers the chunk's summary as it left it, and discards
only if that still holds, so one node does it and not 64.

After each request a node pauses for its duration times the node count plus 3, at most 1 s. One node
of 4 then discarded about 56 MiB a second; one of 64 would reach 8. Deleting terabytes from one node of
a large cluster is therefore slow to show in the image, although the volume can reuse the space at
once. The effect of a running discard on delivery latency was not measured.

The queue is not persistent. A bit for each free chunk in the region table would make it so, at the
price of a format change and a journal write for each discard.
