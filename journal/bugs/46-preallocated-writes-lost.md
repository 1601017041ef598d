# Writes to a fragmented, preallocated file read as zeros

## Found by

An independent tester of space management.

## Symptom

On a nearly full volume, sequential writes into a preallocated file of many extents returned and
were lost, in 7 of 10 files. With 200 free blocks the node aborted.

## Cause

Write-behind acknowledged writes after claiming a fixed number of pages for the extent tree.
Splitting unwritten extents needed more.

## Fix

Every change is [durable before it returns](01-block-kill-loses-returned-calls.md#fix). Write-behind
is deleted. A write whose extents need a page that the volume lacks fails with ENOSPC.

## Test

`ReturnedCallTest.WritesToFragmentedPreallocatedBlocksOfAFullVolumeAreKept`. Without the fix, a
write gives EIO and earlier ones are missing. The tester's script finds every returned byte, with 6
and with 200 free blocks.

## Cost

That of [durable calls](01-block-kill-loses-returned-calls.md#cost).

## Failed attempts and wrong guesses

None.
