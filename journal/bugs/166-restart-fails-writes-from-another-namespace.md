# 166: a restart failed overwrites from another PID namespace

**Found by** an independent tester, beside the one who found [161](161-hidden-write-fails-in-restart.md) with io_uring.

**Symptom.** When a node's process was killed, a write in the middle of a file gave EINTR if its caller was outside the node's PID namespace.

The two share their cause, fix, test and cost, which the entry of 161 describes.
