# 196: a path reaches the empty directory while a disconnected mount is replaced

**Found by** an independent tester of programs.

**Symptom.** After a kill of the supervisor, an existing file gave ENOENT for about 10 ms of the next `tandemfs mount`.

**Cause.** The node detaches the disconnected mount and then mounts. Paths lead to the directory below it in between.

**Narrowed.** The [immutable mount point](07-daemon-death-bounces-mail.md) of the systemd unit and of fstab takes no write in that time.

**Still open.** ENOENT remains. No fix was attempted. `MOVE_MOUNT_BENEATH` should close the gap on newer kernels, but needs a mount that libfuse does not make.

**Test.** `DaemonFailureTest.ExistingFileIsNotMissingWhileItsMountIsReplaced` is the expected failure.

**Cost.** None.

**Failed attempts and wrong guesses.** None.

**Independent check.** The original case still gives ENOENT, in 6 of 6 rounds.
