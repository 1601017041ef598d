# 744: a standby whose device rejects writes fences the owner (open)

**Found by** an [independent check](../checks/operations.md) of the standby.

**Symptom.** The standby shows as `ready`. When the owner is silent, it fences that host, and then cannot serve.

**Cause.** It only reads until the takeover, and asks the kernel whether the device is read-only. An array can reject writes without that flag. A probe needs a sector that both hosts may write, and fails under the owner's reservation. No fix was tried.

**Test.** `StandbyTest.DeviceThatRejectsWritesFencesNobody` is an expected failure. A seccomp filter fails the standby's writes with EIO.
