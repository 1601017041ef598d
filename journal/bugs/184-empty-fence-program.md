# An empty fence program counted as a success

**Found by** an independent tester of the membership fixes, by reading.

**Symptom.** If `power_fence_command` named an empty executable file, the machine counted as powered off. This was never released.

**Cause.** The fix of 77 starts the command through `sh`, whose `exec` interprets a file that the kernel refuses.

**Fix.** A file that is neither an ELF program nor starts with `#!` fails with ENOEXEC again, so the locks stay held.

**Test.** `PowerFenceCommandTest.EmptyProgramFails` failed without the fix. It was not run on a cluster.

**Cost.** None.

**Failed attempts and wrong guesses.** None.
