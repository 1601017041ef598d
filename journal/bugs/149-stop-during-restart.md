# 149: a stop during a restart left the mount, and an unmount counted as a failure

**Found by** an independent tester of the supervisor, who also wrote this fix. Nobody else has checked it.

**Symptom.** Before a killed process's successor had joined, SIGTERM gave exit code 0 and left a mount that answered ENOTCONN. `umount` gave
exit code 1, for which the systemd unit is set to mount again. Each occurred in 2 of 2 runs, and neither without the kill.

**Cause.** A process unmounted only the mounts that it had resumed, and took a missing mount for an error.

**Fix.** After a clean stop, the supervisor detaches its disconnected mounts. A mount that is gone, and whose connection has ended, stops the node cleanly.

**Test.** `RestartTest.StopBeforeTheSuccessorHasJoinedUnmounts` and `UnmountBeforeTheSuccessorHasJoinedIsNoFailure` failed on the old program,
and passed 30 times. The original cases pass.

**Cost.** None. An unmounted node still joins before it exits.
