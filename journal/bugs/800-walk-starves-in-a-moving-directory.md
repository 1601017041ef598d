# 800: a walk can wait for tens of seconds in a directory that never stops moving

**Found by** the history checker's new job workload, before it had pauses. Open. 502501e2 has it too.

**Symptom.** Twelve threads on two nodes moved eight directories between three parents without a pause. `stat("..")` in them took 1 s on average and up to 30 s. Every answer was right. With pauses of 0.5 s the longest took 0.8 s.

**Cause.** Mounts that both move directories do not wait for each other, so each falls behind and collects several dentries for each directory. The helper makes one move at a time, and each waits for the
rename mutex behind the local renames, up to 250 ms. A plan that has queued behind such a move is outdated, and is refused: 1,499 of 2,097 attempts were.

**Failed attempts and wrong guesses.** The guess was that a walk waits needlessly for the whole correction, although any parent since the start of its call is right. Releasing it after the first successful move left the longest call at 17 and 29 s, and was undone.

**Still to try.** Serve the dentries that a walk waits for first, and plan a move only when its turn has come. Let a helper move a dentry to a temporary name in an outdated parent, for the walks that began before its plan. Delaying the mount's own renames would also work, but their walks do not show whether they move a directory, so deliveries would wait too.

**Test.** `MovedDirectoryTest.WalksFinishWhileBothMountsKeepMovingTheirDirectories` is an expected failure.
