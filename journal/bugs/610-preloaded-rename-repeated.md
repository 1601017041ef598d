# 610: a preloaded rename that has taken effect returns ENOENT

**Found by** an independent tester.

**Symptom.** A node was stopped while renames waited for a paused block server. Some failed with ENOENT, although their files had moved.

**Cause.** The library knew only EIO as an unknown outcome. After ENOTCONN or ECONNABORTED it made the system call, which by then walked the empty mount point.

**Fix.** Both libraries use one predicate, `is_outcome_unknown`, and repeat no such call. libtandemfs repeats only after a list of errors that mean no effect, and was right.

**Test.** `RenameIoctlTest.RenameWithAnUnknownOutcomeIsNotRepeated` injects each error with a seccomp filter, because the real race needs a caller that resumes late.

**Cost.** None.
