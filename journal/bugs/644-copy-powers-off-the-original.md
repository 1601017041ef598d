# A restored snapshot powered off healthy machines

## Found by

An independent tester of the operator's tools.

## Symptom

With a power fence, the procedure that archives a backup failed, a copy with `power_fence_command` powered off the original's
running nodes, and a restore in place could power off nodes that had unmounted.

## Cause

`restore` kept the snapshot's members in the view record. The next coordinator treated them as silent nodes.

## Fix

`restore` removes the members, also from a corrupt record, whose join tokens count as such. A restore in place still waits a
lease, and powers off the nodes that the lock servers' final heartbeats show as members. The private cluster of
`snapshot mount` no longer needs a power fence that does nothing.

The members are removed after the incarnation is written. In the other order, an interrupted `restore` of the current image
would forget a frozen machine. In this one it only leaves the old behavior, until it is repeated.

The same mistake had a second path: a copy's lock server read the original's final heartbeats from a shared state directory.
Those files now belong to one address ([645](645-copy-shares-the-mark.md)).

## Cost

If the lock servers' state directories are lost too, the backup's members are no longer powered off. The operator already had
to do that for nodes that were admitted later.

## Test

`PowerFencedBackupTest`.
