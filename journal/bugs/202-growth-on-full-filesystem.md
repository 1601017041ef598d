# 202: `grow` on a full filesystem stalled all nodes

**Found by** an independent tester of the fixes of [182](182-first-mount-on-full-filesystem.md).

**Symptom.** While the filesystem under the sparse image was full, `grow` exited with 1, and every call on every node waited until space was freed outside the volume. No data was lost.

**Cause.** It wrote chunk headers and region pages into holes, so every later commit failed. The other writers outside the journal replace existing blocks.

**Fix.** It tests for free space before it extends the image, and allocates those pages before it writes one.

**Test.** `FullImageFilesystemTest.GrowthFailsAndStallsNoNode` failed in both modes without the fix. It covers the first step only. The tester's script passes with `group_sync`, and with an intent log and 1 TiB.

**Cost.** At most 224 more requests. If the space runs out between the two steps, the image stays extended, with the old volume.

**Failed attempts and wrong guesses.** None.

**Independent check.** The script passes in its three variants. Under load on ext4 and XFS that were filled repeatedly, 25 of 26 runs of `grow` failed and one succeeded. No call took over 3.4 s, and no file was wrong.
