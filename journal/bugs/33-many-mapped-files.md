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

## A second cause

A later rerun of the original case, by a second reader, had its first delivery after 67 s, and once none in 75 s. A profile showed
`KernelPages::wait_for_queued_requests`. Each invalidation waits for a marker in the kernel's queue, and each marker woke all waiters.
Once a backlog had formed, the work was quadratic.

Each marker now wakes only its own waiter. The test above also limits `fuse.marker_waits` to ten for each invalidation. With the single queue
it failed 3 of 4 runs, with up to 4.6 million waits for 15,000 files. The original case had its first delivery after 2.9 s.
