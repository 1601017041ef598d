# A standby served an older, released copy beside the owner

## Found by

An independent tester of the operator's tools.

## Symptom

A standby whose device was a copy from a clean stop served it at once. `usage` then reported either image's sums, and after a
restart of the owner the cluster could connect to the copy and stall.

## Cause

At its start, a standby acquired a volume without a foreign owner before it had asked a lock server. `usage` and `scrub` read
from whichever address answered first.

## Fix

That shortcut is gone: each acquisition goes through the monitor and its obstacles. `usage` and `scrub` ask the node for the
address of its current session, at each connection.

## Cost

`block-server --standby` listens only once a majority of the lock servers has answered, which an admission needs anyway.
`check-reservations` therefore starts its lock server first.

Lock servers that have all just started know no volume, and let either host serve. If they then reach the copy, they refuse it,
and calls wait until it is stopped.

## Test

`ReleasedCopyTest`.
