# 193: ENOSPC persisted after a crash had lost the pending discards

**Found by** reading, as a lead. The fixer of the storage bugs reproduced it on real processes.

**Symptom.** A 32 MiB file was removed, and its node's process died before the discard. Once the filesystem under the image was full, a write of 8 MiB got ENOSPC for the whole minute of the test.

**Cause.** The queue of discards is in memory, so the freed space stayed allocated in the image. The write needed other blocks.

**Fix.** When an allocation in the image fails with ENOSPC, the node discards the free space of every region that has changed since `mkfs`, with the usual locks and pauses.
It does so at most once for each view, because a queue is lost only with an admission. With `discard_delay = "off"` it does nothing.

**Test.** `LostDiscardTest.EnospcDiscardsWhatACrashedNodeHadQueued` failed without the fix.

**Cost.** Only on a full filesystem: one paced transaction for each chunk with free space in those regions, on each node that gets ENOSPC. Regions that `grow` has added count as changed.
Calls get ENOSPC until the pass has reached the space. Its duration on a large volume was not measured.

**Failed attempts and wrong guesses.** None. Adding the chunks to the ordinary queue was rejected, because they would delay the discards of new removals.

**Independent check.** Three nodes made 60,000 verified calls on ext4, XFS and btrfs in both modes, while the filesystem was filled repeatedly, through 55 node kills, 33 power losses, 29 growths, pauses and server kills.
They discarded at least 8 GiB with a `discard_delay` of an hour, so by this pass alone. No file was wrong, and fsck was clean. On btrfs the pass discarded space only with `nodatacow`; otherwise the block server exited, as in [31](31-full-backing-store.md).
