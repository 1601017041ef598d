# 135: calls on a descriptor use an old mode while the file grows

**Found by** an independent tester of the last fixes, who also wrote this fix. Nobody else has checked it.

**Symptom.** No fault. One node appended to a file, and another's `chmod` returned. On a third, 119 of 422 calls on a descriptor followed the old mode.
`faccessat` was wrong both ways. `fgetxattr`, `fsetxattr`, `futimens` and an `open` of `/proc/self/fd` gave EACCES. Without appends, none was wrong.

**Cause.** Each update of the size makes the kernel discard the reply to a permission check. Only a lookup [repaired that](79-stale-mode-during-writes.md).

**Fix.** If procfs shows a call that checks without `i_rwsem`, its GETATTR waits for the same update.

**Test.** `RemoteChmodTest.IsSeenThroughADescriptorDuringRemoteAppends` failed 4 of 4 runs without the fix, and passed 32 with it.

**Cost.** A read of procfs and up to two updates after a remote change of an open file's mode.

**Still open.** `futimens` and `fsetxattr` check under `i_rwsem`, which the update needs. In the original case, 25 of 86 such calls still gave EACCES
(`KernelFileStateTest.AttributeChangeThroughADescriptorUsesTheNewModeDuringAppends`). A hidden caller's checks do not wait either.

**Failed attempt.** The first version still failed the test: the wait ended when the update's reply was sent, before the kernel had processed it.
Lookups had that race too. Both now wait for the update's end or the next request under `i_rwsem`.
