# 32: nodes stayed with a hung block server after a failover

## Found by

An independent tester of the block server.

## Symptom

The old host's disk path hung. Callers still waited 40 s after `take-over` and the start of the new server.

## Cause

The old server held every reply for lack of its owner lease, but answered pings, so no client timed out.

## Fix

A ping waits for the lease too. The held replies of a closed connection are dropped, so that the clients' repeated
connections do not accumulate.

## Test

`DiskErrorTest.NodesLeaveAHungServerAfterATakeover`; without the fix its write still waited after 60 s. In the original
case callers resume 1.5 s after the new server's start.

## Cost

A disk that stalls for 2 s plus three quarters of a lease now makes the nodes rejoin.

## Failed attempts and wrong guesses

None.

## Independent check

In the original case callers resumed 1.2 s after the new server's start. Three disk stalls of over 3 s under load each made all nodes rejoin, with no failed call.
