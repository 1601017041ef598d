# 617: `..` gave ESTALE in a removed or very deep directory

**Found by** independent testers of restarts and of limits, without any fault.

**Symptom.** `..` of a removed directory gave ESTALE for good once its successor at that name had been cached and renamed. So did `..` after a move below 4,096 directories.

**Cause.** A cached source has no lookup, so the node took the parents of all other dentries at that name for unknown. The search for a directory's path ended at depth 4,096, which was meant to end a cycle.

**Fix.** The kernel has unhashed every dentry but that of the latest lookup, so a cached source is known, and the others keep their parents. The search ends when it meets a directory twice.

**Test.** `MovedDirectoryTest.RemovedDirectoryKeepsItsParentIfACachedSuccessorIsRenamed` and `ParentFollowsAMoveBelowMoreThan4096Directories` fail on 502501e2. Both original cases pass.

**Cost.** None.

**Failed attempts and wrong guesses.** Excepting only superseded nodes would have left the case of a removed directory whose dentry a failed lookup has unhashed.
