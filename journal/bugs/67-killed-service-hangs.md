# 67: killing all of a node's processes hangs its callers

## Found by

An independent tester of faults.

## Symptom

With a dirty shared mapping, callers and the restart hung.

## Cause

On some kernels a notifier that waits for the write of a page survives SIGKILL, and keeps the connection alive. If the
watchdog is killed too, nobody answers, and the next `mount` hung in its `statfs` of the mount point.

## Fix

Root's supervisor locks a file in `/run` for each mount. A `mount` that finds the file of the existing mount unlocked
aborts that connection first. A paused node keeps its lock.

## Test

`RestartTest.NextMountEndsTheCallsOfANodeWhoseProcessesWereAllKilled` passes on Linux 6.12. Without the abort, the next mount
does not appear there. In one slow guest the page was already written before the kills, so the test now expects the content that the other node read
during the pause. The same kills without a further mount still block a caller there. The original case, with shared mappings enabled,
passes on Linux 7.3.

## Cost

A killed supervisor leaves a small file in `/run`.

## Still open

Callers hang until that next mount or `umount --force`, because no process is left to abort the connection. A further process could be killed as well
(`DaemonFailureTest.KillOfAllProcessesOfANodeLeavesNoCallerBlocked`).

## Failed attempts and wrong guesses

None.

**Closed** by the [removal of shared mappings](../no-shared-mappings.md). `PageCacheTest.SharedMappingsAreRefused` replaces the tests above.

## Review

The case with a dirty page is closed, but the hang needs only a locked page. A private mapping has one while its READ waits for a paused node, and `invalidate_inode_pages2_range`
(`mm/truncate.c`, Linux 6.1 and 6.12) waits for it in `folio_lock`, which no signal ends. That is a limit. `BlockedNotifierTest` covers the watchdog and the next mount with such a page. On 6.1 the call hung until that mount; on 7.3 it failed at once.
