# No shared mappings, and what is promised of the kernel's pages

## Problem

`shared_mappings = "unsafe"` was off by default, and still had three ways to lose stores
([42](bugs/42-server-fault-loses-stores.md), [43](bugs/43-partial-write-back.md), [45](bugs/45-read-into-mapping.md)) and one to hang
([67](bugs/67-killed-service-hangs.md)). Each attempt at a fix had left a remainder, because the stores exist only in one kernel's memory and that kernel decides when
they leave. The mode also reached every volume: each write, rename and link asked whether its file had lost stores.

## Options

| Option | Result |
| --- | --- |
| Keep the setting and its warning | A setting that loses confirmed data remains a way to lose it |
| Permit read-only shared mappings | `FUSE_DIRECT_IO_ALLOW_MMAP` is one flag for both kinds, and `mmap` sends no request that the node could refuse |
| Remove it | Chosen. SQLite's WAL mode and LMDB stay unavailable, as they were by default |

Without that flag, `fuse_file_mmap` (fs/fuse/file.c, Linux 6.1 and 6.12) gives ENODEV for `VM_MAYSHARE` on a file that was opened with `FOPEN_DIRECT_IO`, as all are.
So no page is dirty. `syncfs`, which `fuse_sync_fs` passes on only for virtiofs, has nothing left to write.

Deleted: the exclusive page lock, the third kind of file lock, the table of incomplete inodes, the search for a former holder's mappings,
a marker round trip after each invalidation, and the history checker's changes that a fault may undo. That is about 660 lines of `src`.
[The patches](../experiments/shared_mappings/README.md) keep them. The inode's flag `reads_need_page_lock` is ignored, so older volumes need no conversion.

The key is now unknown, even with the value `off`, and the error says to delete it. To accept and ignore `unsafe` would have moved the failure to the first `mmap`.

The history runs had used `unsafe` and the rename ioctl in all tests but one. They now use the defaults, except one for the ioctl. Their loads use private mappings:
with the defaults they had silently become `pread`.

## Private mappings and `sendfile`

mmap(2) leaves it unspecified whether a private mapping sees later changes, and on ext4 a page that the process has written does not. A new mapping does,
because `fuse_file_mmap` calls `invalidate_inode_pages2`. The manual now promises only that. The invalidation and the power fence stay, since Linux 7.3 serves `sendfile` from
the same pages. `fuse_splice_read` of 6.12 copies instead for `FOPEN_DIRECT_IO`, and on 6.1 `generic_file_splice_read` reaches the same direct read.

**A probe at mount, not built.** To learn whether a splice fills pages, the node needs a regular file with data, and a volume may have none or be read-only. That means a synthetic inode in
the lookup, attribute, open, read and release handlers and in the restart tables, or a second FUSE connection. The only effect would be a warning, and the protections run on every kernel anyway.
It becomes worthwhile when its result can turn them off.
