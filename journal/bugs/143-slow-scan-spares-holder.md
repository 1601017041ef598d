# 143: on a busy machine, a former lock holder got an answer before it was killed

**Found by** repeating the cluster tests on a machine with 1,000 processes and a load of about 130.

**Symptom.** In `LockKindTest.NoCallThatWaitsAcrossTheFenceTakesEffectOrReturns`, a call of a process that had lost its flock returned success, once.
The log showed that the node served 2.01 s after the loss, and killed the holder 17 ms later.

**Cause.** Requests that wait across a fence have passed the caller check already, and rely on the scan for holders. That scan had one lease in all,
because the inspection of a process in `execve` waits for the node.

**Fix.** The wait continues for as long as the first pass over the processes makes progress.

**Test.** `FormerHolderScanTest.KillsTheHolderFirstAlthoughTheScanOutlastsTheTimeout`, in simulated time. It failed without the fix.

**Cost.** After a lost lock, the rejoin takes as long as one pass.

**Failed attempts and wrong guesses.** Inspecting a flock's locker first would have hidden the bug from the test, and left it for processes that inherit the lock.

**Independent check.** It was suspected that three processes in `execve` stop all three workers of the scan. Three processes with the lock file open
were blocked in the close of `execve`, on a second paused node. On Linux 6.1.197, 6.12.124 and 7.3, the scan still killed a later process that had
inherited the lock, before the node served. On 6.1.197, `pidfd_getfd` returned for each of the three, so that kernel does not make an inspection wait for such a close.
