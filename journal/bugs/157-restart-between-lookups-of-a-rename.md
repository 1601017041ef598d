# 157: a restart between a rename's lookups gave EEXIST

**Found by** an independent tester of restarts.

**Symptom.** Two nodes claimed one file with `RENAME_NOREPLACE`. In 16 kills of one node's process, 10 losers got EEXIST instead of ENOENT.

**Cause,** by reading. `RenameGuard` keeps each thread's last lookups in the process's own memory. The next process answers the target's lookup without
knowing of the source's, and the kernel fails the call by itself. The guard's other cases and deferred lookup errors are lost likewise.

**Fix.** Every lookup but that of a rename's target follows a permission check by the same thread. If the node has seen neither from a thread
that is in a rename, and the name exists, it restarts the call with ESTALE. It does not for a directory or mount point that the kernel already
knows under that name, whose mounts would be detached. That case and the deferred errors are known only from reading, and are listed as leads.

That restart caused [618](618-rename-estale-across-restart.md), whose fix replaces it.

**Test.** `RestartedRenameTest.LoserOfAClaimSeesOneNameAcrossARestart`, the former expected failure, failed 2 of 6 runs on 55789ad, and passed 24 with the fix.
The original case passed with 13,940 claims.

**Cost.** One restart of such a call.

**Failed attempts and wrong guesses.** None.
