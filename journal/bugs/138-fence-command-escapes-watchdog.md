# 138: a fence command under `timeout` outlived its coordinator

**Found by** an independent tester of the fix of bug 77.

**Symptom.** A command that started with `/usr/bin/timeout` ran to its end after the coordinator was killed.

**Cause.** `timeout` starts its own process group, and the watchdog killed only the original one.

**Fix.** The watchdog reads the command's process id from a pipe, and kills that group too. The command's own process writes that id
before it executes the command, and keeps the pipe open until then, so the coordinator may die at any moment.

**Test.** `PowerFenceTest.CommandWithItsOwnProcessGroupDiesWithTheCoordinator` failed without the fix. The original case passes.
In `CommandDiesWithACoordinatorThatHasJustStartedIt`, the command kills its coordinator as its first step. That test came after the fix, and was not seen to fail.

**Cost.** None.

**Failed attempts and wrong guesses.** None.
