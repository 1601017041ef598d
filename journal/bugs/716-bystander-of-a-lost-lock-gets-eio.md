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

A crash, a reload or a short silence no longer loses a lock (bug 625), so it takes the end of a mount, 15 silent leases or a
second fault. In Linux 6.1 and 6.12, `fuse_file_flock` registers no lock with the kernel, so `fdinfo` shows only the position,
flags, mount and inode of a description.

| Design | Verdict |
| --- | --- |
| Compare each descriptor with the locker's, by `kcmp` | Not built. The locker may have exited, as `flock 9` in a script does |
| Accept a process that has opened the file itself | Not built. It may have closed that descriptor after the disconnection, and kept a holder's |
| Mark each description while it has a lock | Built, and undone: see below |
| Mark each description that has *no* lock | Not built. A lost mark would be harmless, but each open of a locked file and each other description of it would cost a thread and two requests, and the descriptor does not exist until `open` has returned |

## A failed attempt: a mark on the description

Before the reply to a description's first lock, a thread duplicated the caller's descriptor and changed its signal from 0 to
SIGIO, for which 0 stands. The last unlock changed it back. The kernel answers `F_GETSIG` itself, so the next mount accepted each
description that had 0. [The patch](../../experiments/description_marks/marks.patch) passed the expected failure, a test of three
holders and three bystanders, and 67 other tests of locks on real mounts.

The wrong guess was that only `F_SETSIG` resets the signal. The end of a lease does too, together with the owner (`lease_modify`),
so a real holder was accepted: [963](963-lease-removes-the-mark.md). A program can also change the position and the status flags,
so nothing that a disconnected description shows is safe from it.

The mark also tripled the time of a `flock` and its unlock: the median was 0.39 to 0.48 ms without it and 1.25 to 1.58 ms with it,
in three alternating runs of 1,500 on a heavily loaded machine.

## Test

`SurvivingLockHolderTest.NewMountAcceptsOtherUsersOfAFileWithAFlock` is an expected failure.
