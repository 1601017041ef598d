# 196: a path reaches the empty directory while a disconnected mount is replaced

**Found by** an independent tester of programs.

**Symptom.** After a kill of the supervisor, an existing file gave ENOENT for about 10 ms of the next `tandemfs mount`.

**Cause.** The node detaches the disconnected mount and then mounts. Paths lead to the directory below it in between.

**Narrowed.** The [immutable mount point](07-daemon-death-bounces-mail.md) of the systemd unit and of fstab takes no write in that time.

**Fix.** The node mounts with `fsopen`, `fsmount` and `move_mount` instead of libfuse. It puts the new mount beneath the disconnected one (`MOVE_MOUNT_BENEATH`), and then detaches that.
Linux 6.1 lacks the flag, so there the new mount covers the old one, and the supervisor detaches all disconnected mounts of its mount point after a clean stop.

**Test.** `MountPointTest.ExistingFileIsNotMissingWhileItsMountIsReplaced` gave ENOENT with 8ce94b6. `UnmountOfAReplacedMountLeavesNoMount` covers the second way. Both pass on Linux 6.1 too.

**Cost.** On Linux 6.1, each replacement adds an entry to the mount table until the next clean stop.

**Failed attempts and wrong guesses.** None. Two places needed a change for a covered mount: the node took it for its own after an `umount`, which is a failure, and the immutable
attribute must be set through a clone of the parent's mount.

**Independent check.** Before the fix, the original case gave ENOENT in 6 of 6 rounds.
