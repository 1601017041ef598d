# A node with many mapped files did not rejoin

## Found by

An independent tester of resource limits.

## Symptom

With 30,000 mapped files, a node had not rejoined 75 s after a block server restart.

## Cause

At the end of a session each file started a timer of 1 ms, and polled the notifier's full socket. That
saturated the event loop.

## Fix

The timer runs only while a fill waits, and only the first sender polls the socket. A node that stops syncs
only files that can have dirty pages.

A node used to free its locks after a sixteenth of the lease even if pages were left. It now waits up to the
lease for each invalidation that no fill or write-back can block.

## Test

`PageCacheTest.ManyMappedFilesAreDroppedBeforeABlockServerRestartFreesTheirLocks` maps 15,000 files. Without
the fix, the restart took 30 s of the node's CPU time. With shared mappings enabled, the original script's
first delivery came after 2.9 s, with 7 notifier threads.

## Cost

A block server restart waits for those invalidations.

## Failed attempts and wrong guesses

With the first two changes alone, the test read a stale page: the other node was serving before all pages had
been dropped.
