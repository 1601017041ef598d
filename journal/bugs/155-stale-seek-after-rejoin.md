# 155: `lseek` returned an old size after a rejoin

**Found by** an independent tester.

**Symptom.** A node was killed or paused while another truncated a mailbox under `flock`. The next holder's `lseek(SEEK_END)` returned the old size, so its
message followed 990 zeros, in up to 27 of 80 mailboxes. After growth, `sendfile` under the lock stopped at the old size.

**Cause.** The node updates its kernel's sizes in the background. The update's lookup made the kernel ignore the reply to `lseek`, and its SETATTR then waited for that call's `i_rwsem`.

**Fix.** If the kernel's size may be too large, the reply to `lseek` waits until the node has read a correct one from the kernel. A helper thread lowers it by a GETATTR, which
takes no lock. After 100 failed attempts the call gives EIO. After a restart or a change of the view, the grant of a file lock also waits for the update of that file's size.

**Test.** On 55789ad, `MissedSizeTest.SeekToTheEndFindsATruncation` failed 5 of 5 runs and `SendfileUnderALockFindsAnExtension` 1 of 5. The tester's script had 80 correct mailboxes of 80.

**Cost.** A few helper threads for an `lseek` that overlaps or follows an unfinished update.

**Still open.** `sendfile` without a lock on the file sends no request, and can use the old size until just after the rejoin, as in [30](30-getcwd-after-move.md).
