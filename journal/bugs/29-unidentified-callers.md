# 29: races fail for callers that the node cannot inspect

**Found by** an independent tester of faults.

**Symptom.** By io_uring or from another PID namespace, racing `link` and `mkdir` gave ESTALE, racing writes gave EINTR, and `RWF_NOAPPEND` writes landed at the end.

**Cause.** A request lacks the call's flags and its restart count, which the node reads from procfs.

**Open.** No fix has been attempted.

**Expected failure.** `RacingIoUringTest`, `RacingPidNamespaceTest`.
