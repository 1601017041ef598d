# A lock that nobody held gave EINTR

## Found by

An independent tester of real programs.

## Symptom

Under a 50 ms timer, 31 of 13,380 blocking locks of a free file failed with EINTR. A local disk gives none.

## Cause

A signal interrupted the round trip to the lock server, before any conflict was known.

## Fix

A blocking call first tries the lock, and only the wait after a conflict is interruptible. A try that has
stalled for a whole lease becomes interruptible too, so that an outage cannot hold a caller.

## Test

`FileLockTest.SignalDoesNotInterruptAnUncontendedLock`, which got EINTR without the fix. The original case now
gives no error in 28,452 locks.

## Cost

One more round trip for a lock that has to wait.

## Failed attempts and wrong guesses

None.

## Independent check

Under a 0.5 ms timer, none of 3,000 blocking `flock` calls on a free file failed, from two nodes in turn.
