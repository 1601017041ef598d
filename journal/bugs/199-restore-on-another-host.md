# 199: the restore of a raw device stopped on another host

**Found by** an independent tester of the operator's tools, who saw it once.

**Symptom.** For a backup with an intent log, the documented procedure stopped with exit code 8 before it had changed anything.

**Cause.** It replays the log with `fsck --repair`, which refuses an image whose owner is another host. A snapshot names the block server's host.

**Fix.** The procedure runs `take-over` on such a backup first.

**Test.** `RawDeviceBackupTest.CopyWithALogRestoresOnAnotherHost` failed with the old procedure. It edits the owner record, and its log is empty.

**Cost.** 3 s.

**Failed attempts and wrong guesses.** None.
