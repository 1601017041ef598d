# 136: EDEADLK without a cycle

**Found by** an independent tester of the fix of bug 40, which caused it.

**Symptom.** A process closed a file with a description lock, opened another and waited for its lock. It got EDEADLK in 3 of 10
runs, although it held nothing. With a link delayed by 0.3 s, a wait that a signal had already ended caused EDEADLK on another node.

**Cause.** The server's record lags behind both events, and the kernel gives a new description the owner id of a closed one.

**Fix.** The server probes each owner of a cycle, and searches again when they have answered. A node answers after it has sent its
cancellations and finished its returned closes.

**Test.** Two cases of `FalseDeadlockTest` failed without the fix. Both original cases pass. The fixture of `ServerFileLocksTest` now answers probes.

**Cost.** A round trip for each real deadlock. EDEADLK waits while a node of the cycle is paused.

**Failed attempts and wrong guesses.** None.
