# A blocked flock could not be interrupted while the block server was down

## Found by

An independent tester of faults.

## Symptom

`alarm` did not end a waiting `flock` until the block server was back.

## Cause

Only the wait within a session was interruptible, and not the wait for the next session.

## Fix

The interruption now cancels the whole wait. The recovery that restarts of the coordinator postponed is fixed with [bug 36](36-long-stalls.md).

## Test

`FileLockTest.WaitsAreInterruptibleWhileTheBlockServerIsDown`, whose waiters did not return without the fix. The
original case passes.

## Cost

None.

## Failed attempts and wrong guesses

None.

## Independent check

A signal ended a waiting `fcntl` lock at once with the block server paused. With that server killed, it ended a new call
after 1.7 s, within the lease for which a call without a known conflict ignores signals. Neither left a lock behind.

With the block server paused, a signal after 1.5 s ended each of four blocked `flock` calls within about 2 s of its start.
