# 197: an inotify watch misses a write through another name

**Found by** an independent tester of the clients.

**Symptom.** A watch on a file gets no event for a write on the same mount through a hard link, or through the new name after a remote rename.
`F_SETLEASE` likewise ignores such an open.

**Cause.** Each name of a regular file has its own kernel inode, which holds the watches and leases. See [20](20-several-kernel-inodes.md).

**Attempt.** `experiments/shared_file_nodes` gives regular files one node ID, as FIFOs have. The original script passed, and so did one run of 23 tests
of races, evictions and unlinked files.

It is not in the product. With an ID for each name, the loser of two renames of one message cannot succeed. With one ID, that depends on
recognizing the lookup of a rename's target, from a history that a restart or 65,536 other threads erase and that callers without a thread ID share.
A mistake would deliver a message twice, which is worse than a missing event. No such run was seen, and none was aimed at it.

**Expected failure.** `KernelInodeTest.WatchReportsAWriteThroughAHardLink`.
