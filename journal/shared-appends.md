# Appends of many nodes to one file

## Problem

128 nodes each ran `open(O_APPEND)`, a write of 16 bytes and `close`, 100 times a second in all. After a stall of 1 s
the rate fell and never recovered: every node then has the file open and waits, and each append cost more with each of them.

## Causes

Counts are for one append, on real mounts of a loaded machine. Each row adds to the one above.

| | Nodes, all waiting | Lock requests | `epoll_wait` calls | Sends | Appends/s |
| --- | --- | --- | --- | --- | --- |
| Before | 16 | 20.7 | 1,281 | 168 | 75 |
| A whole call holds the append lock shared | 16 | 9.2 | 475 | 97 | 152 |
| The same | 128 | 10.0 | 7,215 | 554 | 78 |
| The poll for a helper thread backs off | 128 | 11.4 | 710 | 613 | 71 |
| Merged announcements; no first-append notice | 128, of which few wait | 5.0 | 271 | 334 | all 100 that are offered |

1. **The append lock was held through the announcement.** So every open node read the inode between two appends, and was revoked again.
   That lock only keeps the requests of one split call together. procfs shows the length of the call, and a transaction that writes all of it now takes the lock
   shared. The appends then queue at the inode, and each reader's turn serves all that preceded it. The append lock had to move below the page lock for that.
2. **Each waiting node polled 4,000 times a second** for the helper thread that waits for `i_rwsem`. That took 120 ms of CPU time for each append.
   The interval is now a sixteenth of the wait, from 0.1 to 10 ms.
3. **Two broadcasts for each append** took 12 ms on the one lock server of the file. The wrong guess was that their notices would share packets
   under a backlog: appends are too far apart. Size announcements now run one at a time, and all that wait share the next.
4. The other broadcast waits for a call that began without the append lock. It cannot be merged, because that call may need it for its next request.
   An inode flag now says that no such call exists: a locked append sets it, and an unlocked one clears it.

After the stall, the last row made 110 and then 101 appends a second, and the longest delay returned to 0.2 s.
With all 128 nodes waiting, an append takes 9.1 lock requests, 5.3 notices and 141 sends, so no more than with 16.
Two later runs, while other programs saturated the machine, fell behind the 100 a second even before the stall: 90, 104, 69 and 54, and 70, 90, 82 and 94 in successive
periods of 10 s. No run had an idle machine.
`SharedAppendTest` compares the lock messages of 4 and 32 waiting nodes.

## Rejected on paper

| Option | Why not |
| --- | --- |
| No announcement to a kernel that is within a write, or has only write-only descriptors | `FIONREAD` and locks from `SEEK_END` of another thread would see an old size |
| The size in the notice | It saves the read of the inode, but each waiter still updates its kernel for each append |
| Treat a request of under 256 bytes as a whole call | True only for the default `fs.fuse.max_pages_limit`, and no help for longer lines |

## What remains

An append that follows another node's takes a flush of the array, a read of the last block, its record and a home write, so one file takes about 150 a second.
A waiting append takes the inode exclusively three times: at its old offset, to find that it needs the length of the call, and to write. The second could be saved.
An unmerged announcement reaches every node that knows the file. A call of more than 256 KiB, or whose length procfs does not show, still holds the append lock
exclusively, and costs as before.
