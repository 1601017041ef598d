# 204: a remote `chmod` beside a hidden permission check stalled appends

**Found by** an independent tester of the fixes of the kernel's page cache. a62285d has it too.

**Symptom.** No fault and no truncation. One node appended, and another changed the mode. A caller outside a third node's PID namespace repeated `futimens` and `fsetxattr`.
Two appends in 10 s stalled for 1 s, and `fstat` there then showed a size whose last byte `sendfile` could not read.

**Cause.** That of [111](111-attribute-change-stalls-appends.md). The node delivers a new mode in the reply to its own SETATTR, which has a size and no reserved ctime.
Only another request under `i_rwsem` confirmed that reply, and the permission check held `i_rwsem`.

**Fix.** The return of the node's own `utimensat` confirms the reply, unless another request under `i_rwsem` has arrived since.

**Test.** `PageCacheTest.RemoteModeChangesBesideHiddenPermissionChecksDoNotStallAppends` failed 6 of 6 runs without the fix.
The tester's script had 5 stalls in one run without it, and none in four with it.

**Cost.** None.

**Not covered,** by reading: the reply to a caller inside the namespace has no reserved ctime either. That remains part of 111.

**Failed attempts and wrong guesses.** None.

**Independent check.** The original case passes with the fix.

A second tester verified each of about 200 size changes and writes on three nodes, beside hidden permission checks and remote `chmod`. No result was wrong, and no call took 0.4 s.
