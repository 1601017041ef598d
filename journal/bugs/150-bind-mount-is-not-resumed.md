# 150: a bind mount alone is not resumed

**Found by** an independent tester of the supervisor.

**Symptom.** A mount had a bind mount, and was itself unmounted. After a kill of the node's process, a read through the bind mount gave
ECONNABORTED, in 2 of 2 runs. Without the kill it succeeded.

**Cause.** The next process looks for its mount only at the original mount point, and exits otherwise.

**Still open.** No fix was tried. `BindMountRestartTest` is the expected failure.
