# 187: SIGUSR1 to the unit of an fstab mount unmounted it

**Found by** an independent tester of the operator's tools.

**Symptom.** `systemctl kill --signal USR1` should log the counters. It stopped the node, and later writes went to the local disk.

**Cause.** systemd signals every process of the unit. The helper's shell that records the node's exit took SIGUSR1 as the request to cancel a mount.

**Fix.** That request is SIGALRM. The shell and the log's pipeline ignore SIGUSR1 and SIGUSR2.

**Test.** `MountHelperTest.CounterSignalToAllProcessesKeepsTheMount` failed without the fix. The original case, under systemd, was not rerun.

**Cost.** None.

**Failed attempts and wrong guesses.** None.

**Independent check.** The original case passes under systemd. SIGHUP, SIGUSR1 and SIGUSR2 to all processes of an automounted line's unit and of `tandemfs-mount@0` kept both mounts.
