# A live node that heard no server counted as ended

## Found by

An independent tester of restarts, in the change of `../file-lock-survival.md`.

## Symptom

A proxy held the servers' data to one node for 8 s. Its file locks were released after 3 s instead of 30 s, and their
holders were killed.

## Cause

A node closes a membership connection whose heartbeat has had no answer for half a lease. The coordinator took every close
by the node's host for the exit of its process.

## Fix

The node first sends a final heartbeat, which renews no lease and says that another connection will follow. The fix of
[811](811-reset-connections-count-as-an-exit.md) has since replaced that.

## Test

`FileLockSurvivalTest.NodeThatHearsNoServerKeepsItsLock`.

## Wrong guess

The design had considered this case, and dismissed it because TCP sends no FIN while dropped packets leave its data
unacknowledged. A proxy acknowledges it.
