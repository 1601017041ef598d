# A moved lock server inherited a restored copy's mark

## Found by

An independent tester of the operator's tools, who tried to break the fix of [645](645-copy-shares-the-mark.md).

## Symptom

A machine had once served a restored copy. When a lock server of the original was moved there or added, all nodes were fenced,
and calls waited: "the image is older than the high-water mark".

## Cause

A server without a mark of its own took one of another address, of any incarnation if none was of the served one. On that machine
only the copy had left a mark for its id.

## Fix

The name also has the block server's address. A server inherits a mark only if it has that address or the served incarnation,
or was written by an earlier release.

Inheriting only the served incarnation would have been simpler. A server at a new address would then accept an image from before a restore, which 502501e2 refuses.

## Cost

If the addresses of the block server and of most lock servers change at once, an image from before the last restore is accepted. The lock servers cannot tell that from a copy's former visit.

## Test

`HighWaterMarkTest.MarkOfARestoredCopyDoesNotRefuseTheOriginal`, whose last step fails without the fix. `EarlierIncarnationIsRefusedAtANewAddress` guards the other direction.
