# fsync confirms an append that a read error has lost

## Found by

An independent tester of the core.

## Symptom

One disk read failed during an append to a file above 256 KiB. `write` and `fsync` succeeded, and
the data was on no node, 10 times of 10.

## Cause

A write-behind batch read the file's last block after it had acknowledged the write. `fsync` checked
for lost writes before it ended the batch, and not afterwards.

## Fix

Every change is [durable before it returns](01-block-kill-loses-returned-calls.md#fix). The write
itself reads that block, and fails with EIO and no effect.

## Test

`ReturnedCallTest.AppendThatCannotReadTheLastBlockFailsWithoutEffect`. Without the fix, the append
returns success before it has read the block. In the tester's script, 0 of 10 appends are confirmed
and lost.

## Cost

That of [durable calls](01-block-kill-loses-returned-calls.md#cost).

## Failed attempts and wrong guesses

None.
