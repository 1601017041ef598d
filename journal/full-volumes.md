# Open, unlinked files on a full volume or in a full table

## Repeated ENOSPC

Before a node reports ENOSPC, every node returns what it holds. Each waited 150 ms for its orphans, in case a
kernel was about to forget one. With one open, unlinked file on each of two nodes, 200 failing writes took
60.6 s of simulated time, and two simulator seeds exceeded the timeout of a phase. Their workload was then
changed to stop at its first error, which hid the cost.

A node now skips that wait if no orphan has been added, dereferenced or freed since the last one began, for at
most 2 s. The 200 writes take under 3 s (`RepeatedShortageTest`), and the workload is as it was. Remembering
ENOSPC itself would be faster, but wrong as soon as another node removes a file.

## A full orphan table

Every unlinked inode passes through its node's orphan table, which has 3,712 entries with a ring of 2 MiB. One
user who kept that many open made each other unlink, and each rename onto an existing name, wait 20 s and fail.

| Option | Outcome |
| --- | --- |
| Fail at once | Others still cannot deliver. |
| A quota for each user | A mail system has one user. An unlink also cannot know whether the file is open, since the kernel always has a reference then. |
| A list through the inodes, as in ext4 | Removing an entry locks its neighbor, which another node may be writing. |
| **Overflow pages, allocated like inodes** | Built. |

The table grows in the background, and only for orphans that wait for a reference. Growth for every orphan would
remove the backpressure on `rm -r`, and would need space in order to free space.

The wait of 10 leases remains if referenced orphans fill the table of a completely full volume, or all 8,192
overflow pages.
