# 983: An intact log was called corrupt, with advice that would lose its writes

**Found by** an independent tester of the block server.

**Symptom.** The owner died during `grow`, and the standby's host had not rescanned the device. The standby exited with "the intent log is corrupt", and advised `--salvage-log`. Passing read errors of the log gave the same text. After the rescan, or a retry, nothing was lost.

**Cause.** A record beyond the device's end counted as corruption, although its group's checksum was valid. Unreadable blocks count as zeros, and only a warning said so.

**Fix.** The first case has its own error, which asks for a rescan, and on which `--salvage-log` does not act. The second asks for a retry first.

**Test.** `ImageStoreTest.LogWithWritesBeyondTheDeviceIsNotCalledCorrupt`. No test reads the second text.
