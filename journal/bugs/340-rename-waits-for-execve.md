# A rename above a mount waited for another process's `execve`

## Found by

Reading, after the same mistake in the first version of [the callers' entry timeouts](../entry-timeouts.md#wrong-guesses), which were taken out later.

## Cause

`WalkBarrier` read `/proc/TID/stack` in the event loop, for a thread whose last request had been a permission check of the rename's parent. That read takes `exec_update_lock`.
In kernels without a recent stable fix, `execve` holds it while it closes descriptors, and so while it waits for a FLUSH. If that FLUSH is for the same node, the node waits for itself.
In 6.1.197 and 7.3 the FLUSH precedes the lock.

## Fix

A helper thread reads the stack, within the barrier's 2 s.

## Test

None, and the hang was never seen. A test that blocked an `execve` on a paused node passed without the fix on 6.1.197 and 7.3, so it was deleted. No older kernel was at hand.
`has_later_descendant` reads `stat` of a caller's ancestors in the event loop, which takes the same lock. It runs only while a former lock holder that the node may not kill is alive, and was left as it is.
