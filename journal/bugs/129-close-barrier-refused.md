# 129: the kernel refused the barrier for queued closes

**Found by** an independent tester of the operator's tools.

**Symptom.** On Linux 7.3, each ENOSPC logged `fuse: writing device: Invalid argument` for each open, unlinked file.

**Cause.** The barrier of [93](93-enospc-after-last-close.md) was a `FUSE_NOTIFY_RETRIEVE` of the root directory. If that failed, the node did not wait.

**Fix.** It waits until the device has no request, or for 4,096 iterations of the event loop, each of which reads the oldest ones.

**Test.** `UnlinkedFileTest.ShortageEndsWhileUnlinkedInodesHavePathDescriptors` checks the log. It fails without the fix, and the original case passes.

**Cost.** ENOSPC is slower on a mount whose queue is never empty.

**Independent check.** The original case passes.
