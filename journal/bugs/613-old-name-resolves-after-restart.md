# 613: a directory's old name resolved after a restart

**Found by** an independent tester of restarts.

**Symptom.** After one kill or reload of a node's process, `open("old/file", O_CREAT)` succeeded long after another node had renamed `old`. The file appeared under the new name.

**Cause.** To keep the dentry hashed, the node lets the LOOKUP of an old name succeed, and fails the GETATTR that follows. That error was in the process's own memory.

**Fix.** It is part of the `CallState`, which is [saved with each reply](../restart-state-of-names.md).

**Test.** `CrashPointTest.OldNameOfAMovedDirectoryTakesNoFile` fails on 502501e2 with the crash after the LOOKUP's reply. The original case passed 8 rounds with kills, and 8 with reloads.

**Cost.** See the decision.

**Failed attempts and wrong guesses.** None.
