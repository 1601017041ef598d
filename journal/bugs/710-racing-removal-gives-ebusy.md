# 710: `rmdir`, or a rename onto a directory, gave EBUSY

**Found by** the random races of the test suite, which had then been changed to permit it. An independent tester saw it in about 1% of the renames onto a name that another node kept exchanging.

**Symptom.** The call failed with EBUSY if directories were moved from its name twice during it.

**Cause.** After a success the kernel marks the looked-up inode as removed, even if that directory has moved ([55](55-live-directory-dead.md)). The first race restarts the call, and no restart remains for the second.

**Fix.** The lookup of a restarted call gets a new node without a name. Nobody else can reach that kernel inode, so the call removes whatever has the name. If that fails, the helper restores the directory's own dentry.

**Test.** `RacedRemovalTest.RenameSucceedsAfterASecondMoveOfItsTarget` replaces the test that expected EBUSY, and gives EBUSY on 502501e2. `CrashPointTest.RmdirSucceedsAfterTwoExchangesOfItsDirectory` covers `rmdir`. `change_random_directories` forbids the error again. The tester's load had none in 9,056 renames.

**Cost.** After a restarted removal that leaves the directory, `getcwd` in it gives ENOENT for about 50 ms.

**What remains.** Another node would detach the mounts on or below the directory, and a caller whose kernel stack a security module hides cannot be recognized. Both still get EBUSY for a second race.

**Failed attempts and wrong guesses.** The first fix spared every directory with the name of any mount point, such as `2`, so round 319 of the seeded crash test still got EBUSY. It now compares paths.
Two others were rejected on reading. A cluster lock from the lookup to the RENAME would be held while the caller waits for kernel locks. ENOENT is wrong if the name was exchanged, and never absent.
