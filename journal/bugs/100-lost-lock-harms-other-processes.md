# A lost lock killed or disabled processes that had not set it

## Found by

An independent tester of the fixes for file locks.

## Symptom

1. An unprivileged user kept a locked descriptor in a socket during a pause of the node. It later sent it to a
   service of root, which called `fstat` and was killed. A worker's `flock` of an inherited log descriptor
   likewise got its root supervisor killed.
2. A process had used `sendfile` on a descriptor, and closed it. Its child lost an `fcntl` lock that it had
   set through that description. The parent still got EIO 3 s after the child's exit.

The fix of 44 caused both.

## Cause

1. The node killed each process that had the description, with its own privileges.
2. It took the last reader of a page for the owner of a mapping, and refused that process until its exit.

## Fix

1. It kills only the process that set the lock, and those that the lock's user may signal. Any other gets EIO
   while it has the description.
2. It refuses that reader only if procfs shows a mapping of the file, or cannot be read within 1 s.

## Test

Without the fixes, the supervisor of `FormerHolderTest.ProcessThatTheLockerMayNotSignalIsRefusedAndNotKilled`
was killed, and `EarlierSendfileThroughTheDescriptionDoesNotCount` got EIO. The original cases pass.

## Cost

A process of another user that has the description at the rejoin [gets EIO until it exits](44-former-lock-holder.md). The
locker is known by its ID, so a later process with that ID and the description would be killed.

## Failed attempts and wrong guesses

None.
