# A write is lost although syncfs succeeded

## Found by

An independent audit of the documents.

## Symptom

`write` and `syncfs` returned 0, and the node was killed. The write was gone.

## Cause

`write` returned from the node's memory, and the kernel answers `syncfs` without asking the node.

## Fix

Every change is [durable before it returns](01-block-kill-loses-returned-calls.md#fix). `syncfs`
then has no write left to wait for.

## Test

`ReturnedCallTest.FileThatIsOpenDuringSyncfsIsComplete` fails on real mounts without the fix, for a
pause and for a kill. The original script finds the whole file.

## Cost

That of [durable calls](01-block-kill-loses-returned-calls.md#cost).

## Failed attempts and wrong guesses

None.
