# 265: EAGAIN for an `open` that had created its file

**Found by** reading the restart path for the [early reply to CREATE](../early-create-reply.md).

**Cause.** After five crashes in 30 s, each request in progress that has had no effect fails with EAGAIN. The GETATTR with which `open` follows its CREATE
has no effect itself, so it got that error although the file existed. The window was one request long, and the early reply would have made it a whole flush.

**Fix.** That GETATTR is served. It still fails if the create was lost, since nothing has then taken effect.

**Test.** `PendingCreateTest.DurableCreateSucceedsAfterRepeatedCrashes`.
