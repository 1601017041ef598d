# 5: replay preferred pages from before a restore

**Found by** an independent tester of the operator's tools.

**Symptom.** After a raw device was restored and grown again, or restored with `dd conv=sparse`, a node's kill left new files with old messages. fsck was clean.

**Cause.** Free space held valid pages of the abandoned history. A node writes a new page without reading its address, so its version could be the lower one.

**Fix.** A node's versions continue from the block server's boot id, which is a time in nanoseconds. That needs a clock
that is later than the abandoned history's last start. On a grown volume, a node therefore also reads the free metadata units and chunk
headers that it is about to use, and continues above them. A complete restore leaves no such page anywhere else.

A sparse restore remains wrong in itself, since zeros in files are not restored, and for it the fix depends on the clock. The manual forbids it.

**Test.** Without the fix, `RawDeviceBackupTest.ReplayIgnoresPagesThatASparseRestoreLeaves` read `old/15-60` from a new file, and
`RepairTest.ReplayPrefersNewPagesToAnyThatARestoreHasLeftInGrownSpace` failed. `ReplayIgnoresPagesFromBeforeARestoreAndGrowth` passed in its one run on the old
program: it shows the bug only if both histories choose the same chunks. Both of the tester's scripts pass.

**Cost.** On a grown volume, one more round trip for each reservation of inodes or pages, and for each new chunk.

**Failed attempts and wrong guesses.** The reads first applied to every volume. `DeliveryModelTest.RootThatFillsInItsFirstTurnsBecomesParallelToo` then failed: 64 nodes with 16 mounts each
delivered nothing into their new directories for 3 s. The counters suggest that a root page filled before it was split, and that 1,024 creators then took turns; that was not confirmed.
The reads are now limited to the volumes that need them, so such a start can still stall on a grown volume. The first fix also left bug 82.
