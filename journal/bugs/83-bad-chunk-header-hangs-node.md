# 83: one bad chunk header hung all creations on a node

## Found by
An independent tester of the core.

## Symptom
After a node had unlinked many small files in a chunk with a corrupt header, creations in other directories hung.

## Cause
Runs that could not be returned stayed in the free queue until they filled it. Every transaction that frees, the space manager's included, then waited with no error path.

## Fix
After a failed drain, each chunk is tried by itself. The runs of a corrupt chunk leave the queue, since the repair that the chunk needs frees them. After a read error they stay and are retried, and a transaction for which they leave no room gets EIO.

## Test
`UnusableChunkTest.*`. Both timed out without the fix. The original case passes.

## Cost
While unreadable headers keep the queue full, that node's truncations can fail, and its unlinked files keep their space.

## Failed attempts and wrong guesses
None.

## Independent check
The original case passes. A load with 12 periods of read errors had no hang and leaked no block.
