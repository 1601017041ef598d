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

None yet. The kernel reports every open of a child to its parent's watchers, and no reply suppresses that. An ioctl on
the directory itself would lose the proof that the caller's mount is writable (`../concurrent-renames.md`).

## Test

The expected failure `ControlFileTest.PreloadedRenameReportsNoWrittenFile`.

## Cost

None.

## Failed attempts and wrong guesses

No fix was tried.
