# The cost of known directories and past callers

## Problem

On 8ce94b6, a node whose kernel knew 20,000 directories stalled for up to 27 s at a time after a rejoin,
stalled a healthy node for 11 s, and took 410 MiB. An inotify watch keeps an inode, so idle IMAP sessions
suffice. Separately, 64,000 threads that each looked up one name on 8 mounts and exited left 453 MiB.

| Cause | Now |
| --- | --- |
| A chain of coroutines for each directory and mount waited for the revocation of its lock | One table entry for the node. The lock client reports the contention, and only then a task starts |
| A rejoin started the check of every directory at once, and each polled every 5 ms | 128 workers. They call the mounts only if the inode's version differs from the last one followed |
| Every path walk waited until all those locks were back | It waits for one lock |
| The check of a watched directory whose parent the kernel had forgotten made the helper thread create a dentry, at 160 a second | Skipped while the name is the same |
| Above 4,096 inodes, each lookup started an eviction, which scans the table and cannot remove a watched inode | It is repeated after growth by an eighth of the inodes that have survived |
| The rename guard kept 65,536 threads' histories for each mount, and the walk barrier 4,096. At the limit both also forgot the calls in progress | `ThreadMap` removes exited threads whenever it has doubled |

The other tables are bounded by a constant, by open files or by running calls. The refresh of owners and
sizes after a change of the view does work only for open files and FIFOs.

## How a move finds a node that has rejoined

| Option | Verdict |
| --- | --- |
| Callers wait until all guards are back | Right, but 100,000 directories stall the node for seconds, and longer if all nodes rejoin at once |
| No guards: the mover broadcasts on the inode's lock, which reaches referencing nodes too | On paper: a mover that dies before its broadcast makes every node check every directory |
| A log of moves on the volume | On paper: it saves the reads, but the node needs each lock anyway, for its reference and for later moves |
| Movers wait for a lock that the rejoining node holds | On paper: a rename then holds a healthy mount's rename mutex for seconds |
| The node holds one lock until its guards are back, and each move is broadcast on it (chosen) | One round trip for each rename or removal of a directory, with no other holder as a rule |

So a rejoin still takes two lock requests and at most one sector read for each known directory, but in the
background. A restarted process has no versions, and also looks up each name. Until the end, `getcwd` can be
late for a move from before the rejoin, and path walks wait on a mount that has other mounts below it.

## Measurements

Two nodes on a machine with a load average of 50 to 70, one run each. Times count from the start of the fault. Each node delivers 100 messages a second.

| Node 0 knows | Fault | Longest delivery on node 0; on node 1 | Guards back after | Peak memory |
| --- | --- | --- | --- | --- |
| 20,000 watched directories | Block server restarts | 0.6 s; 0.7 s | | 59 MiB |
| 20,000 by `stat` on 8 mounts | Paused for 3 s | 3.1 s; 1.9 s | | 78 MiB |
| 100,000 watched | Block server restarts | 0.7 s; 0.6 s | 2.8 s | 164 MiB |
| | Paused for 3 s | 3.4 s; 0.1 s | 4.7 s | 165 MiB |
| | Process killed | 2.6 s; 1.8 s | 11 s | 171 MiB |

The exited threads now leave 30 MiB in all. Many such nodes on the same lock servers were not measured.

The first version looked finished, because deliveries were fast after every fault. Only the counter of restored
watches showed that a restarted process had not ended its checks after 60 s: that was the fourth cause above.

Each test of `NodeScalingTest` fails with its fix reverted, and `MoveWaitsForAWatchThatHasNoGuardYet` fails
without the broadcast.
