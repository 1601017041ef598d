# open(O_CREAT) followed a removed symbolic link

## Found by

An independent tester of the directory fixes, who also wrote this fix. Nobody else has checked it.

## Symptom

An `open(O_CREAT)` raced another node's `symlink` to `/dev/null`. After the link's `unlink` had returned, the
thread's next `open` followed it and created no file, in 33 of 415 rounds. The bug was never released.

## Cause

The fix of `57-miscounted-restart.md` keeps the link for two lookups of the restarted call. If the link leads
out of the volume, no request ends that call, and the next one with equal registers got the second.

## Fix

The link is dropped when the call reads it.

From the code, not reproduced: if the kernel refuses to follow the link, as under `fs.protected_symlinks`, it
sends no READLINK. The thread's next identical call could then get that error once more.

## Test

`RenameDecisionTest.OpenWithCreateFollowsNoLinkThatWasRemovedBeforeTheCall` found no file without the fix. The
original case passed 846 rounds.

## Cost

None.

## Failed attempts and wrong guesses

None.
