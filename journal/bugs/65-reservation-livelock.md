# 65: a transaction waited for its own claims

## Found by
An independent tester of space allocation.

## Symptom
On a fragmented volume, a write that raced a remote truncation never returned, and all allocation on its node stopped.

## Cause
The reservation page gives data 128 runs and pages 32, claimed ones included. A write claimed 128 single blocks, restarted, and then needed one more. The space manager waited for room that only this write could release. Pages had the same fault.

## Fix
A request for data is complete, as a short claim, once the transaction holds enough for an atomic write. The first request's own claims of pages or inodes do not count against their share. A transaction whose claims fill the whole page gets ENOSPC; no known operation needs that many.

## Test
`FragmentedReservationTest.*`. All three timed out without the fix. The original case now finishes 5,656 writes with no stall.

## Cost
None measured.

## Failed attempts and wrong guesses
None. The fault for pages was shown with a transaction written for the test, not with a directory split.

## Independent check
The original case finished 4,505 writes with no blocked node. The loads of [21](21-torn-writes.md) had no hang.
