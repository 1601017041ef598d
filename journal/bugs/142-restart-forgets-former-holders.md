# 142: a restart forgot the former lock holders that get EIO

**Found by** an independent tester of the last fixes, who also wrote this fix. Nobody else has checked it.

**Symptom.** A [holder that the node does not kill](44-former-lock-holder.md) lost its lock in a pause, got EIO, and closed the file. After the node's
process was killed and restarted, its `mkdir` succeeded.

**Cause.** After the close, only that process's memory listed the holder.

**Fix.** The memory that is shared with the supervisor lists these holders, and the users that have lost a lock outside the node's PID namespace.

**Test.** `SurvivingLockHolderTest.RestartOfTheNodeProcessDoesNotEndTheLoss` failed without the fix, and passed 32 runs with it. The original case passes.
The case outside the PID namespace was not run. A [new mount](60-two-lock-holders.md) forgets only those users.
