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

**Open.** With such a descriptor, `CreatedFileSeekTest` counted timeouts in 30 of 30 runs. The kernel applies the size in the
reply to CREATE at an unknown time, so a kernel that ignored the reply to `lseek` could return that size.

## An attempt at the remainder

Without the condition `opening_sizes_.empty()` in `KernelSize::end_seek`, the test counted no timeout in 2 of 2 runs. That build also had the attempt at
[123](123-zeros-during-local-truncation.md). The change was not kept: by reading, it replaces a stall with the wrong `lseek` result above. That result was not reproduced.
