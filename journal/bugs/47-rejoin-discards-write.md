# A rejoin discards a returned write for lack of space

## Found by

An independent tester of space management.

## Symptom

After a pause, a node discarded a returned write with ENOSPC, on a volume that was 99.9% free but
fragmented.

## Cause

The rejoin allocated the blocks of buffered writes again, and took a short write for a full volume.

## Fix

Every change is [durable before it returns](01-block-kill-loses-returned-calls.md#fix). A rejoin
repeats no write that has returned.

## Test

`ReturnedCallTest.WriteNeedsNoFreeSpaceAtTheRejoin` fills the volume during the fence. Without the
fix, `fsync` fails and the data is missing. Both of the tester's scripts, which fragment the volume
instead, find the whole file.

## Cost

That of [durable calls](01-block-kill-loses-returned-calls.md#cost).

## Failed attempts and wrong guesses

None.
