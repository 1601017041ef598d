# 182: a node's first mount on a full filesystem stalled the others

**Found by** an independent tester of the fixes of [31](31-full-backing-store.md) and [145](145-repair-replays-abandoned-records.md).

**Symptom.** In `group_sync` mode, while the filesystem under the image was full, a new node did not mount, and a rename on another node hung. On f7b7a14 the node mounted and read.

**Cause.** The node ignored the failed allocation of its slot, and wrote the ring's marker into a hole. Every later commit failed on that block.

**Fix.** After ENOSPC, the node writes no marker. Each of its changes repeats the allocation first, and fails with ENOSPC until that succeeds. At first its records stalled all nodes.

A full XFS also fails the allocation of a range without holes, which would keep a rejoined node from removing files. After ENOSPC, the block server therefore asks `FS_IOC_FIEMAP`,
and accepts a range that has no hole and no shared extent.

**Test.** `FullImageFilesystemTest.FirstMountOfANodeReadsAndStallsNoOther` did not mount in `group_sync` mode without the fix. The tester's script passes.
`NodeWithoutJournalSpaceGetsEnospcUntilThereIsSpace` hung in that mode without the second step, and replaces the expected failure.
XFS has no test. In one run on a full XFS, a restarted node renamed and removed files, and a new node listed them and got ENOSPC for a rename.

**Cost.** Until its first record, such a ring lacks the protection of 145 against a sparse restore. Such a node cannot remove files, and an intent log no longer takes its first changes.
By reading, its `stat` of a directory fails too if that has to end a shared period.

**Failed attempts and wrong guesses.** The first script passed without the fix, probably because a pending discard freed space. It now restarts the cluster first.

**Independent check.** On a full ext4 with `group_sync` and a full XFS with an intent log, a new node read, listed, locked and kept an unlinked file open. Its creates, overwrites and unlinks got ENOSPC, and the overwritten files were unchanged.
Its restart stalled no other node, it read as the sole survivor, and it wrote once there was space. After all writers of a busy directory had been killed, its `stat` and listing of that directory
gave ENOSPC until another node's `stat`, in 2 of 2 runs, and not with free space. The check also found [202](202-growth-on-full-filesystem.md).
