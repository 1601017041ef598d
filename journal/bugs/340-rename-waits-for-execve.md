# A rename above a mount waited for another process's `execve`

## Found by

Reading, after the same mistake in the first version of [the callers' entry timeouts](../entry-timeouts.md#wrong-guesses).

## Cause

`WalkBarrier` read `/proc/TID/stack` in the event loop, for a thread whose last request had been a permission check of the rename's parent. That read takes `exec_update_lock`.
On Linux 6.1 and 6.12, `execve` holds it while it closes descriptors, and so while it waits for a FLUSH. If that FLUSH is for the same node, the node waits for itself.
On 7.3 the FLUSH precedes the lock.

## Fix

A helper thread reads the stack, within the barrier's 2 s.

## Test

`PreemptedCallerTest.RenameAboveAMountDoesNotWaitForABlockedExecve`. It can fail only on the older kernels.
