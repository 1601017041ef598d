# 189: a read failed because another process had lost an `fcntl` lock

**Found by** an independent tester of programs.

**Symptom.** Two processes had inherited one descriptor, and one of them lost its lock. A `read` of the other, which had waited across the fence, gave EIO.

**Cause.** After such a wait, a read failed if its handle had a lost lock, whoever had made it.

**Fix.** The node then checks the caller, as it does for a write.

**Test.** `FormerHolderTest.WaitingReadThroughTheSharedDescriptorOfAProcessLockSucceeds` failed without the fix. The original case passes, also with `--kill`.

**Cost.** An inspection of that caller.

**Failed attempts and wrong guesses.** None.

**Independent check.** The original case passes: the holder is killed, and the other process's read succeeds. No other case was tried.
