# 126: discards never reached a dm-thin device

**Found by** an independent tester of the operator's tools, in a QEMU guest.

**Symptom.** The pool kept all 64 MiB of a deleted file. The node counted the bytes as discarded, and nothing was logged.

**Cause.** On a device, `fallocate(FALLOC_FL_PUNCH_HOLE)` is a request to write zeros. dm-thin supports only discards, and EOPNOTSUPP counted as success.
The earlier tests used loop devices, which support both.

**Fix.** A device gets `BLKDISCARD`. The protocol already leaves a trimmed range's content unspecified.

**Test.** `ThinDeviceTest.RemovalOfAFileReturnsItsBlocksToThePool`, made from the original case. Its script failed without the fix.

**Cost.** None known. The test adds a guest to CI.

**Failed attempts and wrong guesses.** None.
