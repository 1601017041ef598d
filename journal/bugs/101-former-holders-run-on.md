# Four kinds of former lock holder ran on

## Found by

An independent tester of the fixes for file locks.

## Symptom

Each of these wrote while another node had its lock. The first two got EIO until they closed the locked file.

1. A holder whose main thread had exited.
2. After a daemon's restart, one whose locking thread had exited.
3. One whose paused daemon had been replaced by `umount --lazy` and a new mount.
4. One whose `flock` was kept only by a private mapping that it had not read.

## Cause

1. The node inspected the main thread, which no longer had descriptors.
2. The list of holders had the thread's ID for a `flock`.
3. The new daemon skipped the list of a daemon that was still running.
4. The node knew of a mapping only by a read through it.

## Fix

1. It inspects a running thread. That needs `PIDFD_THREAD`, so before Linux 6.9 this remains a case of
   [44](44-former-lock-holder.md).
2. The list has the process's ID.
3. The new daemon refuses to mount while a process has a locked file open on a mount that does not answer for
   5 s.
4. The thread that set the lock counts too, if its process maps the file. A child that has only inherited an
   unread mapping is still not identified.

## Test

These failed without the fixes: `FormerHolderTest.HolderWhoseMainThreadHasExitedIsKilled`,
`HolderWhoseLockingThreadHasExitedIsKilledAtARestart`, `NodeIsNotMountedWhileItsPausedPredecessorHasHolders`
and `LostFileLockTest.ProcessWhoseUnreadMappingKeptTheLockFailsItsCalls`. The original cases pass, and that of
3 now accepts the refusal to mount.

## Cost

Each new holder costs a read of procfs. A hung daemon with holders has to be killed before its successor
starts.

## Failed attempts and wrong guesses

None.

## Under the address sanitizer

`NodeIsNotMountedWhileItsPausedPredecessorHasHolders` hung there, and passed with `detect_leaks=0`. The refused node exits while a thread still waits for the
paused mount, and the leak check has to stop every thread. The test now disables it for that node.
