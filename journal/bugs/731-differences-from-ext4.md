# 731: three results that ext4 would not give (open)

**Found by** a review of the manual's [differences from ext4](../../docs/posix.md#differences-from-ext4). No fix was tried. Each test is an expected failure.

| Symptom | Cause | Test |
| --- | --- | --- |
| inotify reports a create that a crash then undoes | The node answers an exclusive CREATE before its record is durable, to release the kernel's directory lock | `PendingCreateTest.InotifyReportsNoCreateThatAPowerLossHasUndone` |
| `statx` with `AT_STATX_DONT_SYNC` shows 65,000 links | The kernel's count of an inode with several names is raised, so that it never reaches 0 | `SharedLinkCountTest.StatxWithoutSyncShowsTheRealLinkCount` |
| `st_nlink` of a directory becomes 1 above 256 subdirectories, if several nodes create them | The exact count would need the root page exclusively for each `mkdir` | `SharedRootTest.LinkCountStaysExactWithManySubdirectories` |

A fourth, ENOSPC for scattered writes into a preallocated range, is fixed with [855](855-extent-nodes-exhaust-the-reserve.md).
