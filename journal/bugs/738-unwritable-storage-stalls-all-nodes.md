# 738: one unwritable block, or full thin storage, stalls all nodes (open)

**Found by** independent testers of disk faults. [31](31-full-backing-store.md) and [69](69-failed-flush-and-discard.md) have the failed attempts, and had settled both cases as limits.

**Symptom.** While one block of a raw device without a log area is unwritable, unrelated calls of all nodes wait. While thin or copy-on-write storage is full, readers wait too. Nothing is lost, but ext4 would go on.

**Cause.** One flush covers the writes of all nodes, and such a device has no second place for a block. Each lease depends on a write of the view record.

**Tests.** `DiskErrorTest.ReadersContinueWhileAFlushHasNoSpaceAndLoseNothing` and `UnwritableBlockStallsNoUnrelatedCallAndLosesNothing` are expected failures again. They had required or accepted the stall. Their checks that nothing is lost remain.

**Fixed in part.** With a [log area](../log-area.md), which is the default and which `fsck --repair` adds to an earlier volume, an unwritable block outside it and the server's records stays in the log: `UnwritableBlockOfADeviceWithALogAreaStallsNoUnrelatedCall`. No fix was tried for full storage.
