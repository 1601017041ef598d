# 7: a dead node process makes Postfix bounce mail

**Found by** an independent tester of real programs.

**Symptom.** Postfix bounced accepted mail with its default settings, and for mbox aliases with the documented filter too. An unmounted mount point took writes.

**Cause.** The kernel ends the FUSE connection with the process, and every call then gives ENOTCONN.

**Open.** The mount must outlive the process. The [unreleased rewrite](../hot-path-rewrite/supervisor.md) has a supervisor for that. It has not been ported, because the adapter was being changed for worse bugs.

**Expected failure.** `DaemonFailureTest.CallWaitsForTheRestartOfADeadDaemon`, `MountPointOfAStoppedNodeAcceptsNoFile`.
