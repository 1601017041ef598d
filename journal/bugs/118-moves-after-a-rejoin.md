# 118: after a rejoin, a node did not follow directory moves for seconds

**Found by** an independent tester of the core.

**Symptom.** With 3,900 known directories, a rename that began 0.5 s after the rejoin left `getcwd` stale and could detach a mount.

**Cause.** The watches resumed one every 2 ms, so as not to delay callers, and a move waits only for a watch that has its lock.

**Fix.** The pacing is removed. All watches resume at once, and path walks wait until they have.

**Test.** `PrivilegedMoveTest.MountSurvivesAMoveJustAfterARejoinWithManyDirectories` failed without the fix. The original case passes.

**Cost.** The first path walk after a rejoin waits for one lock for each known directory, concurrently. If a failed node holds one of them,
all path walks of the rejoined node wait for that node's recovery.

**Failed attempts and wrong guesses.** Removing the pacing alone would only have narrowed the race.

**Independent check.** The original case passes. 1,844 directory moves on three nodes, under pauses of 3 s of nodes and of the block server, had no error or wrong parent. The slowest took 3.9 s.
