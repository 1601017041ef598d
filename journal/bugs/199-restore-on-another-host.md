# 199: the restore of a raw device stopped on another host

**Found by** an independent tester of the operator's tools, who saw it once.

**Symptom.** For a backup with an intent log, the documented procedure stopped with exit code 8 before it had changed anything.

**Cause.** It replays the log with `fsck --repair`, which refuses an image whose owner is another host. A snapshot names the block server's host.

**Fix.** The procedure runs `take-over` on such a backup first.

**Test.** `RawDeviceBackupTest.CopyWithALogRestoresOnAnotherHost` failed with the old procedure. It edits the owner record, and its log is empty.

**Cost.** 3 s.

**Failed attempts and wrong guesses.** None.

**Independent check.** A block server with another host name, machine id and boot id served four writers while its filesystem was frozen and copied. The snapshot had 7 MB of log to replay.
The old procedure stopped with exit code 8. The new one restored it to a loop device, and did so again when repeated. All 226 renames that had returned before the snapshot had their contents, and `fsck` passed after further use.
With only another host name, the old procedure succeeded too.
