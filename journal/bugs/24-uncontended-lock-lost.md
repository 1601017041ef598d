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
   **Open:** a crash of the server, the restart of a sole one or of the block server, or a transfer that fails or comes
   after the rejoin still loses them. The holder is killed, which is safe. `ExpiredLockTest` shows it.

## Test

`FileLockRetentionTest.FenceDuringARejoinCostsNoUncontendedLock` and `WaitersKeepTheirOrderAcrossLockServerRestarts`
failed for all four seeds without the fix. All three original cases pass. `ExpiredLockTransferTest` covers 3.

## Cost

Eight bytes in each file lock message, and protocol version 5.

## Failed attempts and wrong guesses

None.

## Independent check

The [tester's lock load](60-two-lock-holders.md#independent-check) passed. It included repeated pauses of
nodes and restarts of lock servers. It did not check the order of waiters.

A second tester checked the transfer. Nine processes on three nodes incremented counters under flock, fcntl and description
locks, while nodes were paused or cut off and lock servers were stopped, killed or paused. None of 14,767 increments was lost or
confirmed twice. A restart in the first lease of a pause still killed a holder: [bug 137](137-early-shard-move-loses-locks.md).
