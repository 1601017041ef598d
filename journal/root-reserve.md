# A reserve for root

## Problem

Space is taken by each node's reservation, which all its users share, and no process knows the free space exactly. The sum of the region table is
nearly current, but has 5 MiB on a volume of 20 TB.

## Options

| Option | Result |
| --- | --- |
| Set the last chunks aside | Needs no sum, but root's files stay in them, so deleting other files does not restore the reserve. Not built |
| Sum the table at each refill | 5 MiB for each 16 MiB of data. Not built |
| Sum it when 4 GB/s could have used up the last estimate | Chosen. With 1 TB free that is once in 4 minutes |

A refill for another user than root takes at most a node's share of the estimate. Otherwise one refill of 16 MiB would take the whole reserve of a
small volume. A refill for root may exceed the estimate, and then marks the ledger, so that other users cannot claim the surplus.

ENOSPC for a user follows the same protocol as on a full volume: all nodes return their reservations, and the table is summed again.
