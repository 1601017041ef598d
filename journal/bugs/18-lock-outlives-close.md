# A lock outlived its holder's close

## Found by

An independent tester of the locks.

## Symptom

`LOCK_NB` on another node gave EAGAIN after the holder's `close` had returned: 10 of 277 calls with a 50 ms flush.

## Cause

The kernel sends RELEASE, which ends a flock, only after `close` has returned. A conflicting request was repeated
for 100 ms after the close, and the release could take longer.

## Fix

There is no timeout. If the conflicting owner has ever closed a descriptor, the lock server asks its node before
it reports a conflict. That node answers once it has read the requests that its kernel had queued, and has
finished the releases among them.

## Test

`FileLockTest.LockIsFreeOnceCloseHasReturnedAlthoughReleaseIsLate` now delays the release by 10 s instead of 30 ms.
Without the fix that gave EAGAIN. The original case now gives 0 of 12,383.

## Cost

Such a conflict takes a second round trip, instead of up to 100 ms just after a close. A non-blocking call waits
if the holder's node is paused, until it resumes or is fenced.

## Failed attempts and wrong guesses

None.

## Independent check

A non-blocking lock succeeded in 3,521 of 3,521 attempts just after its holder's exit or kill, about half of them in a run with restarts and pauses of lock servers.
