# 745: an owner that stops cleanly is fenced if its final sync is slow (open)

**Found by** the package's test under systemd, [on an overloaded machine](../standby.md#three-gaps-that-an-independent-test-found).

**Symptom.** If the final sync takes more than 1 s, the standby runs the fence command, which may power off a healthy host.

**Cause.** The owner closes its connections before that sync, and releases the volume only after it. In between it looks dead. No fix was tried.

**Test.** `StandbyTest.OwnerWithASlowFinalSyncIsNotFenced` is an expected failure. A seccomp listener delays each `fdatasync` of the stop by 3 s.
