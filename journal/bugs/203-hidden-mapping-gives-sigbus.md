# 203: a mapping outside the node's PID namespace gave SIGBUS

**Found by** an independent tester of the fixes of the kernel's page cache. It is a regression of 7fb5e83.

**Symptom.** No fault. Two nodes wrote 2,000 bytes and truncated to 1,000. On the one in its own PID namespace, programs that read byte 0 of a private
mapping died of SIGBUS: 77 and 105 in 10 s on Linux 7.3, and 17 of 22 on 6.1. On a62285d none did.

**Cause.** The fix of [123](123-zeros-during-local-truncation.md) failed a blocked fill of the last page unless procfs showed that its thread was in no
`sendfile`. A thread that procfs does not show never passed.

**Fix.** Such a thread's fill succeeds again.

**Test.** `KernelTruncationTest.MappingOutsideThePidNamespaceIsReadableWhileTheSizeIsOutdated` failed without the fix.
The tester's script had 14 signals in one run without it, and none in four with it.

**Cost.** On Linux 7.3, such a thread's `sendfile` can get the zeros of the last page again, as on a62285d. That remains part of 123
(`KernelFileStateTest.SendfileOutsideThePidNamespaceGetsNoZerosFromTheLastPage`). The two callers send the same request, so one of them must lose.
On 6.1 and 6.12, whose `sendfile` does not use the page cache, the failure had no benefit.

**Failed attempts and wrong guesses.** None.

**Independent check.** The original case passes with the fix.
