# 614: a resumed rename left another directory a wrong `..`

**Found by** an independent tester of restarts.

**Symptom.** Another node had moved a directory away, and a local rename onto its old name was in progress during a kill or reload. `..` of the moved directory stayed wrong, also after later moves.

**Cause.** Resumption had its own copy of the end of a rename. It took the name from every node at the target, also from one whose dentry the kernel had only unhashed. The parent of a node without a name is never checked.
The copy also did not wait for the other mounts to follow.

**Fix.** A committed UNLINK, RMDIR or RENAME runs through its normal handler, with the lookups that [the restart has kept](../restart-state-of-names.md). The copy is deleted.

**Test.** `CrashPointTest.RenameOntoAVacatedNameLeavesTheMovedDirectoryItsParent` fails on 502501e2. The original case passed 12 rounds.

**Cost.** A resumed rename of a directory waits for the other mounts, like any other.

**Failed attempts and wrong guesses.** None.
