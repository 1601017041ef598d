# 160: `cluster down` killed a paused node

**Found by** an independent tester of the operator's tools.

**Symptom.** After SIGSTOP to a node's process, `cluster down` took 12 s and left that node's journal unreplayed.

**Cause.** It sent SIGCONT to the supervisor, which did not forward it.

**Fix.** The supervisor forwards SIGCONT.

**Test.** `RestartTest.ClusterDownResumesAPausedNodeProcess` failed without the fix. The original case passes.

**Failed attempts.** A signal by `node-N.pid` had no effect, because `cluster down` ignores a pid file that is not locked.
