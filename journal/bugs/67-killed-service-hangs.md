# 67: killing all of a node's processes hangs its callers

**Found by** an independent tester of faults.

**Symptom.** With a dirty shared mapping, callers and the restart hung.

**Cause.** The watchdog that fails the pending requests must survive the other two processes.

**Open.** No fix has been attempted.

**Expected failure.** `DaemonFailureTest.KillOfAllProcessesOfANodeLeavesNoCallerBlocked`.
