# 87: `grow` refused a raw device's exact size

**Found by** an independent tester of the operator's tools.

**Symptom.** `grow --size $(blockdev --getsize64 DEVICE)` said that the device must be enlarged first, if its size was no multiple of 4 KiB.

**Cause.** The command rounded the size up to a block.

**Fix.** It rounds down.

**Test.** `GrowthSizeTest.GrowthNeedsNoMoreThanTheGivenSize` failed before. The tester's script, on a loop device, passes.

**Cost.** None.
