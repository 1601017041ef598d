# 712: a crash of the node's process failed the writes beyond 32 MiB

**Fixed. Found by** the developers of the restart state, who documented it as a limit.

Cause, fix and tests are those of [bug 619](619-reload-fails-large-writes.md).

**What remains.** After five crashes in 30 s, calls without an effect still fail with EAGAIN. One of them may be the cause of the crashes, and repeating it would keep the mount from ever serving.
