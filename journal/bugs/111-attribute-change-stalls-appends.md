# 111: a change of attributes on another node stalls appends for a second

**Found by** an independent tester of the last fixes.

**Symptom.** No fault. One node appended 100 bytes at a time. On another, a user other than the owner called `futimens` on the
open file every 3 ms. In 8 s, 7 of 155 appends took over 1 s each. f7b7a14 made 1,859 appends with no stall, so this is a regression.
The owner's `futimens` followed by `fsetxattr` has the same effect, and neither has it alone. No record was lost or misplaced,
and `sendfile` saw every append that had returned.

**Cause.** From reading: such a call checks permissions, and so sends GETATTR, while it holds `i_rwsem`. The reply waits in
`KernelSize::raise_size` for a store. After a reply to SETATTR, that store waits for an update, which needs `i_rwsem`.
`kKernelLockTimeout` ends the cycle.

**Fix.** None.

**Test.** `PermissionCheckTest.ChangeOfTimesByAnotherUserDoesNotStallAppends`, an expected failure, showed the bug in 10 of 10 runs.
