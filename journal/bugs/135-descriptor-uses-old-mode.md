# 135: calls on a descriptor use an old mode while the file grows

**Found by** an independent tester of the last fixes, who also wrote this fix. Nobody else has checked it.

**Symptom.** No fault. One node appended to a file, and another's `chmod` returned. On a third, 119 of 422 calls on a descriptor followed the old mode.
`faccessat` was wrong both ways. `fgetxattr`, `fsetxattr`, `futimens` and an `open` of `/proc/self/fd` gave EACCES. Without appends, none was wrong.

**Cause.** Each update of the size makes the kernel discard the reply to a permission check. Only a lookup [repaired that](79-stale-mode-during-writes.md).

**Fix.** If procfs shows a call that checks without `i_rwsem`, its GETATTR waits for the same update.

**Test.** `RemoteChmodTest.IsSeenThroughADescriptorDuringRemoteAppends` failed 4 of 4 runs without the fix, and passed 32 with it.

**Cost.** A read of procfs and up to two updates after a remote change of an open file's mode.

**Left open by that fix.** `futimens` and `fsetxattr` check under `i_rwsem`, which the update needs. In the original case, 25 of 86 such calls still gave EACCES.
A hidden caller's checks did not wait either.

**Failed attempt.** The first version still failed the test: the wait ended when the update's reply was sent, before the kernel had processed it.
Lookups had that race too. Both now wait for the update's end or the next request under `i_rwsem`.

## The second fix

The [update of 110](110-permission-check-uses-old-mode.md#the-second-fix) needs neither `i_rwsem` nor procfs, and replaces the list of system calls.
`KernelPermissionsTest.AttributeChangeUsesTheNewModeDuringAppends` and `UnidentifiedCallerGetsTheNewModeDuringLocalWrites` failed on 55789ad.
The original case had no wrong result in 459 calls.
