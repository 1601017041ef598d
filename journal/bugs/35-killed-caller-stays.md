# 35: a killed caller stays in a large `fallocate`

**Found by** an independent tester of resource limits.

**Symptom.** It took 16.7 s to exit.

**Cause.** The node does not end the call when the kernel interrupts it.

**Fix.** A long range is first allocated in steps of 32 MiB that change neither content nor size. Between them, an interrupted request
ends if its thread has SIGKILL pending.

**Test.** `KilledCallerTest.LeavesALargeAllocationAndTheContentUnchanged` fails without the fix. `NonfatalSignalDoesNotEndAnAllocation` is a control. In the original case the caller exits at once.

**Cost.** The blocks allocated so far stay with the file, and its times have changed. Punching and zeroing cannot be undone, so they finish.

**A stalled node.** Every path walk begins with a GETATTR of a directory. If the node has no session or no lease when that arrives, its handler starts only
after the stall, and a killed caller gets EINTR before that. The node polls twice a second, because the kernel sends one INTERRUPT, for the first signal.
Both cases of `StalledCallerTest` failed without the fix.

**Open.** A caller outside the node's PID namespace still waits for the end of its call. So does one whose call on a stalled node uses a descriptor, or began
before the node noticed the fault. `UnkillableCallerTest` shows both. A stalled node cannot know whether the change that it has sent will take effect,
and a transaction can be cancelled only with its session.

**Failed attempt.** INTERRUPT does not say whether the signal is fatal. When [each one ended](../../experiments/daemon_remainders/README.md) a hidden caller's allocation,
a timer signal with `SA_RESTART` made `fallocate` fail with EINTR.

**Independent check.** The regression test allowed 20 s where the expected failure had allowed 3 s. With 3 s restored, it passed 30 of 30 runs on a loaded machine. An `fallocate` that fails with ENOSPC now leaves a smaller size (71 instead of 108 MiB on a volume of 128 MiB).

Another tester checked the stalled node with eight kinds of call by path. With a server killed or paused, SIGKILL ended 128 of 128 callers during the outage.
In these and eight more outages, each of 768 calls took effect wholly or not at all, and none failed for a signal with a handler. When SIGKILL and SIGTERM
were mixed after such a signal, only about half of the callers left early. None did after the node process had also been killed during the outage.

## Verdict: legal

Callers outside the PID namespace are [refused](../unidentified-callers.md). The rest equals a local disk that stalls.
`Ext4ComparisonTest.KilledCallerExitsOnlyWhenItsStalledDiskAnswers` puts an ext4 on a loop device in the volume, pauses the block server, and kills a writer on each
filesystem. Both stay until the pause ends. For FUSE, `request_wait_answer` (`fs/fuse/dev.c`, Linux 6.1 and 6.12) waits without a signal once the request has been read.
