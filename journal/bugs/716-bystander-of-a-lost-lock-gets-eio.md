# After a new mount, a process that had not held a lock got EIO until it exited

Fixed.

## Found by

Known from the fixes of bugs 44, 60 and 101, and listed in a review of the open limits.

## Symptom

After a new mount of a node, each process with its own open of a file that another one had locked with `flock`, or with a
description's `fcntl` lock, got EIO for every call until it exited.

## Cause

The node identifies a description by sending a request through it, and a disconnected mount delivers none. `fuse_file_flock`
registers no lock with the kernel, so `fdinfo` shows nothing either.

## Options

| Design | Verdict |
| --- | --- |
| Compare each descriptor with the locker's, by `kcmp` | Not built. The locker may have exited, as `flock 9` in a script does |
| Accept a process that has opened the file itself | Not built. It may have closed that descriptor after the disconnection, and kept a holder's |
| Mark only while the file has a second description | Not built. The second usually comes later, and the holder's descriptor must then be searched for in all processes |
| A mark that identifies the description, so that an unlock need not remove it | Not built. Only the signal of `F_SETSIG` could hold it, and any value but SIGIO changes what a lease sends |
| One bit, for as long as the description has a lock | Chosen |

## Fix

Before the reply to a description's first lock, a thread duplicates the caller's descriptor and changes its signal from 0 to
SIGIO, for which 0 stands. The last unlock changes it back. The kernel answers `F_GETSIG` itself, so the next mount accepts each
description that has 0. The duplicate is closed before the reply, so it delays no release.

A description for which the program has set a signal is not changed, and counts as marked. If the node cannot duplicate the
descriptor, its list says so, and every process with that file open is refused as before.

## What remains

These get EIO although they may hold no lock, because nothing that the kernel shows rules them out: a process whose own signal
is set on the file; one that has unlocked it after a restart of the node's process, until its next unlock; and the cases of
`docs/locks-and-mappings.md` in which only a mapping keeps the description. A holder that resets its signal to 0 is not refused.

## Test

`SurvivingLockHolderTest.NewMountAcceptsOtherUsersOfAFileWithAFlock` was the expected failure. `DescriptionMarkTest` has three holders
whose lockers have exited, and three processes that hold nothing, for both kinds of lock.

## Cost

A thread and two FUSE requests for a description's first lock, and again for its last unlock, but not for a close. On a heavily loaded machine, the median of a `flock` and its unlock rose from 0.43 to 1.32 ms (three alternating runs of 1,500: 0.39 to 0.48, and 1.25 to 1.58).
A process's `fcntl` locks cost nothing more. The lock call also waits for a write to that file that is in progress on its mount, as `close` does.
`F_GETSIG` returns SIGIO for a locked description.
