# 800: a walk could wait for tens of seconds in a directory that never stops moving

**Found by** the history checker's new job workload, before it had pauses. 502501e2 has it too.

**Symptom.** Twelve threads on two nodes moved eight directories between three parents without a pause. `stat("..")` in them took 1 s on average and up to 30 s. Every answer was right. With pauses of 0.5 s the longest took 0.8 s.

**Cause.** Mounts that both move directories do not wait for each other, so each falls behind and collects several dentries for each directory. The helper makes one move at a time, and each waits for the
rename mutex behind the local renames, up to 250 ms. A plan that has queued behind such a move is outdated, and is refused: 1,499 of 2,097 attempts were.

**Failed attempts and wrong guesses.** The guess was that a walk waits needlessly for the whole correction, although any parent since the start of its call is right. Releasing it after the first successful move left the longest call at 17 and 29 s, and was undone.

Delaying the mount's own renames had been rejected, because their walks do not show whether they move a directory, so deliveries would wait too. That is harmless if it happens only while a walk starves.

**Fix.** Once a walk has waited 100 ms for a correction that has had a refused plan, the mount's new renames wait in their path walk, which holds no kernel lock. The helper then gets the rename mutex at once.
Other mounts also wait for this one again, because it is no longer moving a directory itself, so the plans stay valid. The delay ends 1 s after the mount's latest change that may concern a directory. A mount that only delivers files never has it.

**Test.** `MovedDirectoryTest.WalksFinishWhileBothMountsKeepMovingTheirDirectories` requires that no walk lasts for half of 480 moves, and failed without the fix.

**Cost.** The same load for 6 s, on a machine with a load of over 100:

| | Longest walk | Walks | Longest rename | Renames |
| --- | --- | --- | --- | --- |
| Before, two runs | 6.4 and 6.5 s | 1,675 and 2,349 | 0.7 s | 460 and 572 |
| After, four runs | 0.9 to 1.5 s | 8,434 to 9,716 | 0.8 to 1.3 s | 383 to 425 |
