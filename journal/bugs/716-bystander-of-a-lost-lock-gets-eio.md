# A process that may have lost a lock gets EIO until it exits

Open.

## Found by

Known from the fixes of bugs 44, 60 and 101, and listed in a review of the open limits.

## Symptom

After a lock is lost, a process that the node can neither identify as a holder nor rule out gets EIO for every call until it
exits. The plainest case is a new mount: each process that has its own open of a file that another one had locked with `flock`.

## Cause

The node identifies a description by sending a request through it, and a disconnected mount delivers none. procfs shows no
identity of a description.

## Status

No fix was tried. A crash, a reload or a short silence no longer loses a lock (bug 625), so it now takes the end of a mount,
15 silent leases or a second fault.

In Linux 6.1 and 6.12, `fuse_file_flock` registers no lock with the kernel, so `fdinfo` shows only the position, flags, mount and
inode of a description. Two remedies were worked out, and neither was built:

| Design | Obstacle |
| --- | --- |
| Compare each descriptor with the locker's, by `kcmp` | The locker may have exited, as `flock 9` in a script does. Or it has closed that description after the disconnection and kept another, and a real holder would then be accepted |
| Mark the description when it is locked, by `pidfd_getfd` and `F_SETSIG` | It would work. Each first lock of a description would cost a helper thread and a further FLUSH, and Postfix locks each queue file |

## Test

`SurvivingLockHolderTest.NewMountAcceptsOtherUsersOfAFileWithAFlock` is an expected failure.
