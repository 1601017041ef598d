# A paused node lost locks that nobody had asked for

## Found by

An independent tester of the locks.

## Symptom

1. A second fence during a rejoin lost the node's uncontended locks.
2. Waiters lost their order at a planned restart of the lock servers.
3. A holder was paused while a lock server started, and lost 4 of 16 locks.

## Cause

1. The end of an admission erased the expired locks of the one before, even if they had not been reclaimed.
2. The new server queued requests in the order in which the nodes repeated them.
3. The only proof that nobody has taken an expired lock is its record on the server, which does not move with a shard.

## Fix

1. A node's report names the owners that it has yet to reclaim. Only that report, or a conflicting answer, erases
   an expired lock.
2. A request carries its age, and the server queues it by that. No clocks are compared.
3. A server that loses a shard in the view after its own sends the expired locks to the next server. That one adopts
   them unless it has already granted or tested the file, so the shard does not wait for them.
4. A crash of that server, or a restart of a sole one or of the block server, still lost the record, and so did a skipped view. Each node now
   remembers under which view it last locked each file. The returning node proposes its lock to the new server as an expired one, asks
   every other node whether it has used the file since the admission ended, and then reclaims the lock.
5. A process that started during the absence had not seen the asker's admission, and so confirmed nothing. It now knows which registration of its
   slot its admission directly followed. If that is the one in the asker's last view, no other process came between, and its history is complete.
6. The asker gave up at once on an absent node, which was often just paused too. It now waits for it, within the same 2 leases.
7. A lock server that skips a view transfers nothing, which costs only the proof of 3 and cannot give two holders. But if an admission had both started
   and ended in the skipped views, the server did not send the new view before its next grant. A node could then date that grant too early, and confirm
   a lock that it had taken. The server now sends the view whenever a node's entry has changed. This was found by reading, and not seen on real processes.

## Remainder before the durable record

The holder is still killed if the record is lost and another node's process has also ended during the absence. If the server and a node
both die, no survivor can tell whether that node took the lock. Only a durable write before each grant could, and that was not tried.
The same holds for a lock on another range of the file, a collision of the 18-bit hash, or a node that does not answer within 2 leases.

## Test

`FileLockRetentionTest.FenceDuringARejoinCostsNoUncontendedLock` and `WaitersKeepTheirOrderAcrossLockServerRestarts`
failed for all four seeds without the fix. All three original cases pass. `ExpiredLockTransferTest` covers 3.
`ExpiredLockTest.UncontendedLockSurvivesALockServerCrashDuringAFence` was the expected failure of 4. `ExpiredLockProposalTest` also checks that
locks which were taken stay lost. Eight of its 12 cases failed without the fix, and four when two safety checks were removed. The lock load below, with
158 pauses of nodes and kills of servers, lost none of 40,457 increments.
The two `NodeThatStarted` cases and `RejoinWaitsForAnotherPausedNode` failed without 5 and 6, and `FailoverTest.ServerThatSkippedAnAdmissionSendsTheViewThatEndsIt` without 7.
On real processes, two nodes were paused across a crash of the lock server, and resumed 1 s apart. The first one's holder was killed in 4 of 4 rounds without 6, and in none with it.

## Cost

Eight bytes in each file lock message, and protocol version 6. Up to about 4 MiB on each node. A rejoin that has to ask can take 2 leases longer, and does so if a node has ended meanwhile.

## Failed attempts and wrong guesses

Two races were found by reading the first design of 4. A deposed server could grant the lock after a node had answered, so a proposal waits
for all reports. A node that had just joined could be missing from the asker's view, so the server sends its view with the reply.

## Independent check

The [tester's lock load](60-two-lock-holders.md#independent-check) passed. It included repeated pauses of
nodes and restarts of lock servers. It did not check the order of waiters.

A second tester checked the transfer. Nine processes on three nodes incremented counters under flock, fcntl and description
locks, while nodes were paused or cut off and lock servers were stopped, killed or paused. None of 14,767 increments was lost or
confirmed twice. A restart in the first lease of a pause still killed a holder: [bug 137](137-early-shard-move-loses-locks.md).

A third tester checked the proposals, and found [bug 172](172-partial-proposal-gives-two-holders.md). Twelve processes on four nodes incremented counters under locks, through 169 pauses
and 175 crashes of servers or other nodes. None of 49,455 increments was lost or confirmed twice. If two nodes are paused across a server's crash, the first to rejoin
did not wait for the second, and lost its locks: in 14 of 49 runs, although both were resumed at once. That led to fix 6.

A fourth tester checked 5 and 6. In 122 rounds, a node with 12 holders was paused while the lock servers or the block server crashed, and three other nodes
started, stopped, were killed or paused, and took its locks. None of the 291 holders whose lock was taken wrote again, and 817 kept theirs. The other 356 were killed although
nobody had taken their locks, all in rounds in which another node's process had ended. The holder was also killed in 4 of 4 runs in which a second process used a paused node's id, took the lock and exited.
After another node's unmount, two rejoins took 5.3 and 5.5 s, and no call on the other nodes took more than 0.1 s. The order of views in 7 was not tested.

## Verdict

The remainder is a limit of locks that are not durable. It was first proposed as legal, but a kill is no error that changes nothing, and ext4 has no such case.

Take two runs in which node 0 holds a lock and is fenced, and the lock server and node 1 then crash. In one, node 1 has taken and released the lock before. A grant writes nothing to a disk,
so every surviving process and the volume are the same in both runs. The holder must not continue in that one, so it does not in either.
The premise could be removed by a durable record of each file that is locked while any node is absent. That would put a flush into `flock` for as long as one machine is down, and was not built.
NFS gives up more: `nfs4_lock_expired` in `fs/nfs/nfs4proc.c` of Linux 6.12 marks every lock of an expired lease as lost, since `recover_lost_locks` is off by default.

`UnprovableLockTest` replaces the expected failure with both runs. The holder is killed in each, and the lock is free afterwards.

## Review

Opened again, and then fixed by the record below. The argument proves only that locks which leave no durable record cannot survive, and that is this project's choice.

## The durable record

The lock server's state directory does not suffice: a shard can move to a server that lacks the record. The record is therefore on the volume (`fs/coherence/file_lock_usage.h`).

- The coordinator flags a node durably before a view shows it absent after a failure. The flag ends when a member of that slot reports that it has reclaimed its locks.
- While any node has the flag, each node writes the hash of a file to its own slot before a grant for it returns, and before it sends `F_GETLK`.
- The returning node proposes its lock, and then reads that sector of every slot that has had a member. If the bit is set, a live process may still clear the suspicion from its
  memory, which has 262,144 hashes instead of 11,328.
- A sector stores the last view of its bits, and the last view of the bits that were erased. So erasing is always safe. It happens at the first write after a view without flags, or when half of the bits are set.

This replaced fixes 5 and 6, which are deleted. A rejoin no longer waits 2 leases for an absent node.

| Option | Why not |
| --- | --- |
| Record while `is_reclaim_paused` is set, which needs no new flag | It ends by a timeout, also between an admission and its reclaim. The returning node cannot tell whether it was set throughout, since it can miss an admission of its own |
| Exact entries, of which the oldest is evicted | 186 fit in the free 3 KiB of a slot. A mail server locks more files in a second |
| A view version in each inode | No collisions, but each first lock would be a transaction with the inode's exclusive lock, on every new file for as long as one machine is dead |
| The record alone, without the memory | 2,000 files locked on live nodes would cost 16% of the uncontended locks instead of 0.8%, by arithmetic |

**Cost.** Nothing while no node has the flag. Otherwise one durable write for each file hash that a node locks, and 6 more for each view. Within one view that is at most 22,656 writes, so a machine that stays dead costs nothing in the end.

**Limit.** After a server has lost its record, a lock also counts as taken if another node has locked any range of the file, or if its hash collides: with n files locked by a process that has since ended,
the chance is n / 11,328. The same holds after a damaged sector of the record, or a lost view record, which may have lost the flags. A 16-bit random id in the view shows that loss.

**Tests.** Both cases of `UnprovableLockTest` are ordinary tests. `ExpiredLockProposalTest` has a restarted node, a dead one that has used `F_GETLK`, an erased sector, and the count of writes.
With the write removed, 12 of its 13 cases fail. The cluster simulation has no file locks, so there is no planted bug.
