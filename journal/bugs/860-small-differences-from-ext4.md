# 860: Results that differed from those of ext4, and were not listed

**Found by** an independent tester.

| Symptom | Cause | Fix | Test in `Ext4ComparisonTest` |
| --- | --- | --- | --- |
| An ordinary user's `mknod` of character device 0:0 gave EPERM | The node required root for every device, and Linux exempts this one | The same exemption | `OrdinaryUserCanCreateOnlyTheWhiteoutDevice` |
| Removing an absent ACL changed the ctime | Every accepted call stored the inode | That call stores nothing | `RemovingAnAbsentAclKeepsTheChangeTime` |

The others are now listed in [the differences](../../docs/posix.md#differences-from-ext4). FUSE sets `S_NOCMTIME` on a FIFO, so the node never learns of a write to it.
The kernel also decides `epoll`, and EFAULT for a read at the end of a file. The birth time in `statx` and `FS_IOC_GETFLAGS` would be new features.
