# 5: replay preferred pages from before a restore

**Found by** an independent tester of the operator's tools.

**Symptom.** After a raw device was restored and grown again, or restored with `dd conv=sparse`, a node's kill left new files with old messages. fsck was clean.

**Cause.** Free space held valid pages of the abandoned history. A node writes a new page without reading its address, so its version could be the lower one.

**Fix.** A node's versions continue from the block server's boot id, which is a time in nanoseconds. That needs a clock
that is later than the abandoned history's last start. On a grown volume, a node therefore also reads the free metadata units and chunk
headers that it is about to use, continues above the headers, and erases newer pages (bug 106). A complete restore leaves no such page anywhere else.

A sparse restore remains wrong in itself, since zeros in files are not restored, and for it the fix depends on the clock. The manual forbids it.

**Test.** Without the fix, `RawDeviceBackupTest.ReplayIgnoresPagesThatASparseRestoreLeaves` read `old/15-60` from a new file, and
`GrownSpaceTest.ReplayPrefersNewPagesToAnyThatARestoreHasLeft` failed. `ReplayIgnoresPagesFromBeforeARestoreAndGrowth` passed in its one run on the old
program: it shows the bug only if both histories choose the same chunks. Both of the tester's scripts pass.

**Cost.** On a grown volume, one more round trip for each reservation of inodes or pages, and for each new chunk.

**Failed attempts and wrong guesses.** The reads first applied to every volume. `DeliveryModelTest.RootThatFillsInItsFirstTurnsBecomesParallelToo` then failed: 64 nodes with 16 mounts each
delivered nothing into their new directories for 3 s. The counters suggest that a root page filled before it was split, and that 1,024 creators then took turns; that was not confirmed.
The reads are now limited to the volumes that need them, so such a start can still stall on a grown volume. The first fix also left bug 82.

**Independent check.** Both scripts pass. The check found bug 106 in this fix. With the grown flag set, the simulator delivered nothing for 3 s in 6 of 6 seeds, and in the one that ran longer it reached
the full rate in the 6th second. Real clusters of 32 and 64 nodes with 512 mounts and 1,024 writers did not show that: the longest delivery into new directories took 1.1 s on grown volumes, and 0.7 s on others.
