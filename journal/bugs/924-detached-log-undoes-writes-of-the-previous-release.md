# 924: A detached log undid the writes of the previous release

Found by an independent tester of the new log area. It was never released.

## Symptom

A clean stop was killed between its last two writes. The block server of 502501e2 then served the device, and later the new one again. `fsck` found about 40 errors, and no node mounted.

## Cause

The stamp already said that the image needs no log, while the area still held all records since the last checkpoint. A block server checks no feature bit, so the old one served without seeing that log, and the new one replayed it over the later writes.

## Fix

A clean stop moves the log's tail to its head before it changes the stamp. A log beside a stamp that needs none is then empty.

## Test

`ImageStoreTest.DetachedLogUndoesNoLaterWrite`, and the tester's script.
