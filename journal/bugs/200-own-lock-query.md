# 200: `F_OFD_GETLK` with `F_UNLCK` found no lock

**Found by** an independent tester, in a comparison with ext4.

**Symptom.** The query should return the description's own lock, and returned `F_UNLCK`. Linux 6.1 refuses it with EINVAL on every filesystem.

**Cause.** The node sent it to the lock server as a test, and nothing conflicts with `F_UNLCK`.

**Fix.** The node answers from its own record of the owner, after the same checks of its admission and of lost locks as a lock request.

**Test.** `FileLockTest.QueryWithoutALockTypeFindsOnlyTheOwnersLock` failed without the fix. On a mount on Linux 7.3, the result now equals the local filesystem's.

**Cost.** None.

**Failed attempts and wrong guesses.** None.
