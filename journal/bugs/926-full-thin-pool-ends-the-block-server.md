# 926: A full thin pool ended the block server, and the standby fenced its host

**Found by** an independent tester of the block server. A regression of the [log area](../log-area.md).

**Symptom.** During 15 s of a full pool, the two block servers exited 38 times, and the fence command ran 4 times. With `group_sync` there was neither. Nothing was lost.

**Cause.** Nothing provisions the log's ring, and a thin snapshot shares it again. Any failed write of a commit counted as a failed sync, after which a file's content is unknown and the server must exit. A write that gets ENOSPC reports its own failure, and loses no other.

**Fix.** After ENOSPC or EDQUOT the commit fails, and the next one writes the same group first. The header is written in the same way. Any other error still ends the server, because a restart replaces an image's log file.

A second tester restarted the owner while the pool was full. Its start completes a torn group, which needs space, so the hosts still fenced each other. A start on a log area now waits up to a minute for that space, and reports progress to the standby.

Writing the whole area once was rejected: it does not survive a snapshot.

**Cost.** A header write is followed by a flush instead of having FUA, once for each checkpoint.

**Tests.** `ImageStoreTest.LogWithoutSpace*` and `LogHeaderWithoutSpace*`. The tester's case passes, also after a snapshot.
