# 731: three results that ext4 would not give (open)

**Found by** a review of the manual's [differences from ext4](../../docs/posix.md#differences-from-ext4). Each test is an expected failure.

| Symptom | Cause | Test |
| --- | --- | --- |
| inotify reports a create that a crash then undoes | The node answers an exclusive CREATE before its record is durable, to release the kernel's directory lock | `PendingCreateTest.InotifyReportsNoCreateThatAPowerLossHasUndone` |
| `statx` with `AT_STATX_DONT_SYNC` shows 65,000 links | The kernel's count of an inode with several names is raised, so that it never reaches 0 | `SharedLinkCountTest.StatxWithoutSyncShowsTheRealLinkCount` |
| `st_nlink` of a directory becomes 1 above 256 subdirectories, if several nodes create them | The exact count would need the root page exclusively for each `mkdir` | `SharedRootTest.LinkCountStaysExactWithManySubdirectories` |

None was changed, for these reasons:

| Case | Attempt | Result |
| --- | --- | --- |
| inotify | None. The kernel queues the event directly after the reply to CREATE (`open_last_lookups` in `fs/namei.c`), so only a later reply prevents it | Without the early reply, [deliveries fell](../serial-section.md#rates) from about 9,200 to 5,700 a second |
| 65,000 links | The true count in every reply | Seven other cases of `SharedLinkCountTest` failed: `link` gave ENOENT for a file that had a name. `fuse_entry_unlinked` decrements the count even after a reply that included the unlink, and `AT_STATX_DONT_SYNC` reads the same field without a request. No fix is known |
| `st_nlink` 1 | Counting up to 65,000, as ext4 does | In the simulator, 1,600 `mkdir` calls of 8 nodes took 3.7 s instead of 1.0 s. The value 1 means "unknown" on ext4 too, so the limit of 256 was kept |

A fourth, ENOSPC for scattered writes into a preallocated range, is fixed with [855](855-extent-nodes-exhaust-the-reserve.md).
