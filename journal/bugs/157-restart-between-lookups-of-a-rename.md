# 157: a restart between a rename's lookups gives EEXIST

**Found by** an independent tester of restarts.

**Symptom.** Two nodes claimed one file with `RENAME_NOREPLACE`. In 16 kills of one node's process, 10 losers got EEXIST instead of ENOENT.

**Cause,** by reading. `RenameGuard` keeps each thread's last lookups in the process's own memory. The next process answers the target's lookup without
knowing of the source's, and the kernel fails the call by itself. The guard's other cases and deferred lookup errors are lost likewise.

**Still open.** No fix was tried. `DaemonFailureTest.LoserOfAClaimSeesOneNameAcrossARestart` is the expected failure.
