# 745: an owner that stopped cleanly was fenced if its final sync was slow

**Found by** the package's test under systemd, [on an overloaded machine](../standby.md#three-gaps-that-an-independent-test-found).

**Symptom.** If the final sync took more than 1 s, the standby ran the fence command, which may power off a healthy host.

**Cause.** The owner closes its connections before that sync, and releases the volume only after it. In between it looked dead.

**Fix.** From before it closes them until just before the release, a thread changes the sector that also shows the progress of a replay, every 100 ms. An owner that has lost its disk cannot write that, and is still fenced.
No such write may follow the release, because the next owner writes the same block.

**Test.** `StandbyTest.OwnerWithASlowFinalSyncIsNotFenced` replaces the expected failure, which passed whenever the stop had nothing to sync. A seccomp listener now holds an `fdatasync` for 6 s, and the stop begins during that.

**Cost.** An owner that dies during its stop is replaced after 4 s instead of 1 s. Callers wait for a slow sync, however long it takes.
