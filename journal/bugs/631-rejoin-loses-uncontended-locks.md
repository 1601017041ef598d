# A rejoin lost uncontended locks if there were many

## Found by

An independent tester of the system's limits.

## Symptom

A node with 60,000 uncontended locks lost thousands, and killed their holders, after a pause and a restart of the block
server in a cluster of 64 nodes.

## Cause

All proposals shared one deadline of two leases, and each read a sector for every other node.

## Fix

The node proposes 1,024 owners, and then reads each other node's record once for all of them. Each such batch has its own
timeout. It stops proposing only after a batch that has timed out without one confirmation.

## Test

`FileLockSurvivalTest.RejoinKeepsManyUncontendedLocksAfterTheLockServersHaveCrashed`.
