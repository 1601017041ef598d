# 200: `F_OFD_GETLK` with `F_UNLCK` found no lock

**Found by** an independent tester, in a comparison with ext4.

**Symptom.** The query should return the description's own lock, and returned `F_UNLCK`. Linux 6.1 refuses it with EINVAL on every filesystem.

**Cause.** The node sent it to the lock server as a test, and nothing conflicts with `F_UNLCK`.

**Fix.** The node answers from its own record of the owner, after the same checks of its admission and of lost locks as a lock request.

**Test.** `FileLockTest.QueryWithoutALockTypeFindsOnlyTheOwnersLock` failed without the fix. On a mount on Linux 7.3, the result now equals the local filesystem's.

**Cost.** None.

**Failed attempts and wrong guesses.** None.

**Independent check.** About 8,000 queries among random locks of four descriptions on two nodes equalled the local filesystem's, through restarts of the lock servers and the block server and a pause of a node.
A paused node still reported a lock that another node had only queried in this way. After a lock was lost to a pause or a kill of the node, no query reported it: both processes with the description were killed,
or the one that the lock's user could not signal got EIO. A process with another description of the file was unaffected.
