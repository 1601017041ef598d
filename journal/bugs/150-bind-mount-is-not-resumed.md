# 150: a bind mount alone is not resumed

**Found by** an independent tester of the supervisor.

**Symptom.** A mount had a bind mount, and was itself unmounted. After a kill of the node's process, a read through the bind mount gave
ECONNABORTED, in 2 of 2 runs. Without the kill it succeeded.

**Cause.** The next process looked for its mount only at the original mount point, and exited otherwise.

**Fix.** It resumes each connection that has not ended, and takes the device number from the shared memory.

**Test.** `RestartTest.BindMountOutlivesTheNodeProcess` failed without the fix. The original case passes.
