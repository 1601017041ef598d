# 117: a directory that took a removed directory's name lost its mounts

**Found by** an independent tester of the core.

**Symptom.** `rmdir current; mv next current`, while a process stayed in the removed directory. Within 2 s, mounts below the new
`current` were detached and `getcwd` there gave ENOENT.

**Cause.** The eviction of the removed directory invalidated its *name* twice a second. Its guard took only a node with a higher ID for a successor,
and a moved directory keeps its old ID.

**Fix.** A name is not invalidated if another inode's dentry has it, or if the removed directory's dentry is unhashed already.

**Test.** `PrivilegedMoveTest.MountSurvivesAMoveToTheNameOfARemovedDirectoryThatIsInUse` failed without the fix. Both original cases pass.

**Cost.** None.

**Failed attempts and wrong guesses.** None. From reading, an invalidation for a removed *file* that is already queued can still meet a directory that has just moved to its name.

**Independent check.** The original case passes. Kernels without `FUSE_NOTIFY_PRUNE` were not tried.
