# 928: An interrupted replay left an earlier view record in place

**Found by** an independent tester of the block server. A regression of the [log area](../log-area.md).

**Symptom.** A successor with a smaller `cache_size` than the owner's was killed during its replay. Both hosts then said for good that their device holds an earlier copy of the volume. Nothing was lost.

**Cause.** A replay that exceeds the cache writes intermediate states in place. A standby compares the view record in place with the lock servers' marks, without reading the log.

**Fix.** Such a replay applies the first two blocks last, in their final state.

**Test.** `ImageStoreTest.ReplayBeyondTheCacheWritesNoEarlierViewRecordInPlace` fails without the fix.
