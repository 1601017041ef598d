# 75: `ro` and `noexec` never reached sandboxed services

**Found by** an independent tester of the operator's tools.

**Symptom.** A running service with its own mount namespace deleted a file and ran a program on a mount that the host showed as `ro,noexec`. `remount,ro` did not reach it either.

**Cause.** The mount propagated with its first flags. The helper's `remount,bind` then changed only the host's copy.

**Fix.** The flags are those of the first mount ([54](54-read-only-mount-was-writable.md)), and a remount changes the superblock, as on a local disk.

**Test.** `MountHelperTest.ReadOnlyRemountReachesEveryCopyOfTheMount` failed before.

**Cost.** `remount,ro` fails with EBUSY while a file is open for writing in any namespace, as on a local disk.
