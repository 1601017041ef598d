# 179: `chown` and a remote `fallocate` waited for each other

**Found by** an independent tester of the fix of [25](25-fchmod-after-remote-chown.md), which caused it.

**Symptom.** While another node extended a file with `fallocate`, 10 calls of `fchown` took 5 s. 55789ad made 1,415. With three nodes, single calls took up to 6 s.

**Cause.** `chown` holds its kernel's `i_rwsem` until the other kernel has the new owner. That kernel accepts no attributes during `fallocate`,
whose announcement of the size waited for the first `i_rwsem` until a timeout.

**Fix.** The announcement of a size does not wait for a local `chown`, just as it does not for a local truncation. The reply to `chown` carries the size.

**Test.** `KernelLockCycleTest.ChownBesideARemoteAllocationCausesNoTimeout` had 25 timeouts in 25 s without the fix, and none in 32 runs with it.
The original case makes 201 calls, none slower than 0.5 s.

**Cost.** By reading: after a remote truncation, a kernel in which a `chown` of the file is in progress keeps the higher size until that call returns.
