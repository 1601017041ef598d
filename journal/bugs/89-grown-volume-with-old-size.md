# 89: a grown volume whose superblock or device had the old size

**Found by** an independent tester of the operator's tools.

**Symptom.** After the storage lost `grow`'s write of the superblock, a repair destroyed 39 of 50 intact files. A block server on a host that had not rescanned the device made every lock server exit.

**Cause.** The repair trusted any valid superblock. The block server did not compare the device with it.

**Fix.** `grow` updates the copies, and the repair prefers a copy with more chunks. The block server refuses a device that is smaller than the volume.

**Test.** `RepairCommandTest.RestoresAGrowthThatTheSuperblockHasLost` and `CrashedImageTest.TruncatedImageIsRefused` failed on the last release. The script's `stale` case passes.
Its `rescan` case expects the block server to start, and now stops at that refusal, while the lock servers try to reconnect.

**Cost.** None.

**Failed attempts and wrong guesses.** None.
