# 134: `sendfile` gave EINTR beside `lseek` and one remote writer

**Found by** an independent tester of the last fixes, who also wrote this fix. Nobody else has checked it.

**Symptom.** No fault and no signal. One node rewrote a file. Readers on another called `lseek(SEEK_END)` and `sendfile`. Calls stalled for
1 to 3 s, and 2 of 810 gave EINTR. The error was a regression from [123](123-zeros-during-local-truncation.md), and the stalls are older.

**Cause.** A new mtime in the reply to `lseek` makes the caller invalidate the pages under `i_rwsem`. That waits for a short fill, which waits for an update, which needs `i_rwsem`.

**Fix.** The kernel is made to ignore that reply unless it may have to lower the size. It still takes the reply while a descriptor that
created the file there has not written, so the cycle remains possible then.

**Test.** `PageCacheTest.SeekToTheEndDoesNotBlockSendfileDuringRemoteTruncations` failed 4 of 4 runs without the fix, and passed 32 with it.
The original case had no error or stall in 6,558 calls.

**Cost.** One notification for each `lseek` to the end.

## The second fix

With such a descriptor, timeouts remained. The kernel invalidated the pages for a new mtime only because the node asked for `AUTO_INVAL_DATA`,
which is older than the [page lock](../page-cache.md) and redundant beside it. The flag and the first fix's notification are removed.

**Test.** `PageCacheTest.SeekInACreatedFileDoesNotBlockSendfileDuringRemoteTruncations` replaces the expected failure. On a62285d it got EINTR and counted 3 timeouts.
A reviewer saw its 100 rounds pass there, so it now runs at least 300, and for at least 5 s. That failed 5 of 6 runs on a62285d.

**Cost.** None.

**Failed attempt.** Making the kernel ignore the reply with such a descriptor too ended the timeouts. By reading, `lseek` could then return the size in the reply to CREATE.

**Independent check.** After each returned write, truncation or hole, a model compared `sendfile` and private mappings through four kernel inodes. Nothing was stale in about
600 rounds on Linux 7.3 and 160 on 6.1, with read-only and bind mounts and a node in a PID namespace. With kills and pauses, 1 of about 1,250 rounds had an old length from `sendfile`, probably
that of a paused node (30). On 7.3 and 6.12, a program that was overwritten during a pause or restart ran with its new bytes. The new test passed its one run on a62285d.
On 6.12 the model load hung in `ftruncate`, as it did on a62285d (212).
