# 182: a node's first mount on a full filesystem stalled the others (partly fixed)

**Found by** an independent tester of the fixes of [31](31-full-backing-store.md) and [145](145-repair-replays-abandoned-records.md).

**Symptom.** In `group_sync` mode, while the filesystem under the image was full, a new node did not mount, and a rename on another node hung. On f7b7a14 the node mounted and read.

**Cause.** The node ignored the failed allocation of its slot, and wrote the ring's marker into a hole. Every later commit failed on that block.

**Fix.** After ENOSPC, the node writes no marker.

**Open:** if such a node changes anything, its records have no space either, and all nodes wait until there is some. An intent log only delays that.
A refusal of the mount was not tried: a full XFS also fails the allocation of a slot without holes, so no node could rejoin there.

**Test.** `FullImageFilesystemTest.FirstMountOfANodeReadsAndStallsNoOther` did not mount in `group_sync` mode without the fix. The tester's script passes. `UnallocatedJournalTest` shows what remains.

**Cost.** Until its first record, such a ring lacks the protection of 145 against a sparse restore.

**Failed attempts and wrong guesses.** The first script passed without the fix, probably because a pending discard freed space. It now restarts the cluster first.
