# 35: a killed caller stays in a large `fallocate`

**Found by** an independent tester of resource limits.

**Symptom.** It took 16.7 s to exit.

**Cause.** The node does not end the call when the kernel interrupts it.

**Fix.** A long range is first allocated in steps of 32 MiB that change neither content nor size. Between them, an interrupted request
ends if its thread has SIGKILL pending.

**Test.** `KilledCallerTest.LeavesALargeAllocationAndTheContentUnchanged` fails without the fix. `NonfatalSignalDoesNotEndAnAllocation` is a control. In the original case the caller exits at once.

**Cost.** The blocks allocated so far stay with the file, and its times have changed. Punching and zeroing cannot be undone, so they finish.

**Open.** A caller outside the node's PID namespace, or of a node that is stalled, still waits for the end of its call.
Both cases of `UnkillableCallerTest` showed that in 30 of 30 runs. No fix was attempted. INTERRUPT does not say whether the signal is fatal,
so a hidden caller would get EINTR for any signal. A stalled node cannot know whether the change that it has sent will take effect.

**Independent check.** The regression test allowed 20 s where the expected failure had allowed 3 s. With 3 s restored, it passed 30 of 30 runs on a loaded machine. An `fallocate` that fails with ENOSPC now leaves a smaller size (71 instead of 108 MiB on a volume of 128 MiB).
