# `sendfile` sent the old length after a remote truncation

## Found by

An independent tester of the fixes for mappings.

## Symptom

One node alternated a write of 40,000 bytes and an `ftruncate`. After that had returned, `sendfile` on another
node still sent 40,000 bytes, padded with zeros: 9 times in 163 rounds, if a process there called `stat`. The
writer's calls stalled for 1 s. On f7b7a14, 413 rounds were right, and the slowest took 66 ms.

## Cause

1. The fix of 74 delays stores, so the store of the size before a truncation could follow the update.
2. A short fill polled the kernel's size without a pause. That starved the poll of the update for which it
   waited.
3. The node compared the size with the bounds from before its own store, and could omit a size that had
   fallen.
4. Any SETATTR in progress, even a `chmod`, ended the wait for that kernel's size. f7b7a14 has this code too.

The first three were found by reading, and fixed together.

## Fix

An update, and the reply to a SETATTR without a size, first wait for stores above the current size. The fill
yields between polls. Only a request that can change the size ends the wait, and its timeout is extended while
a short fill waits.

## Test

`PageCacheTest.RemoteTruncationAfterGrowthReachesSendfileDuringStatCalls` failed without the fix.
`RemoteTruncationAfterGrowthReachesSendfileDuringModeChanges` failed in rounds 3, 14 and 5 without the fix of
4. It passed 24 runs of 200 rounds with it, and runs 50. The original load, with `chmod` calls, gave no wrong
answer in 5,659 rounds.

## Cost

A `chmod` reply can still reach the kernel with the size before a truncation. The caller then waits for a page
whose fill waits for the update, until the fill's timeout of 1 s. The slowest of those rounds took 3 s. By
reading, a `sendfile` that overlaps that truncation can get zeros, and the wait for the size still ends after
5 s. The fix of [111](111-attribute-change-stalls-appends.md) later removed that cycle.

## Failed attempts and wrong guesses

Without the extended timeout, the second test failed 1 of 10 runs: the truncation and the fill gave up
together.
