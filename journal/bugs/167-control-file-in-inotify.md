# A preloaded rename reports its control file to inotify

## Found by

An independent tester of the clients.

## Symptom

With `rename_ioctl = "on"`, a watcher of either directory gets `IN_OPEN` and `IN_CLOSE_WRITE` for a name of 256 bytes
that does not exist. A buffer of the size that inotify(7) calls sufficient gets EINVAL, and the event stays queued.

The same tester found that `O_TMPFILE` gives EOPNOTSUPP. open(2) permits that, and `docs/posix.md` now lists it.

## Cause

The library opens the control file for writing, so that the kernel checks the walk and the mount.

## Fix

The kernel reports an open to the watchers of the file's parent, and no reply suppresses that. The name of 256 bytes is now
a directory, which the library only walks through, and the control file is its only entry. A library and a node of different
builds get EISDIR or ENOTDIR, and use the system call.

## Test

`RenameIoctlTest.WatchersGetNoEventForTheControlFile` read events without the fix. `ControlDirectorySupportsNothingElse`
sends the node each kind of request that can name the new directory.

## Cost

One more cached dentry and kernel inode for each directory. A fanotify mark on the whole mount still sees the open.

## Failed attempts and wrong guesses

An ioctl on the directory itself would lose the proof that the caller's mount is writable (`../concurrent-renames.md`).

## Independent check

In 246 renames by an unprivileged user, with random owners, groups, modes and sticky bits that another node set after the control files were cached, the
library's result equaled the system call's on a local disk. 1,100 preloaded deliveries during directory exchanges, 429 of them also during kills of
the node's process, gave no error. No independent run used inotify.
