# syncfs

## Problem

`syncfs` returned 0 without a request to the node, and a kill of the node then lost a file that had
been closed before it. Since `close` waits until the array has received the file's records, that
file survives. Open files and power loss would need `syncfs` to wait for the node.

## Options

`experiments/syncfs/list_requests.py` mounts a minimal server that delays each reply by 1 s, writes to
an open file and calls `syncfs`.

| Mount | 6.1.197 and 6.12.124 | 7.3 |
| --- | --- | --- |
| Type `fuse` | No request | No request |
| With the INIT flag `FUSE_HAS_SYNCFS` | Not offered | Not offered (protocol 7.46) |
| With a dirty mapped page | WRITE; `syncfs` does not wait for it | The same |
| With `FUSE_WRITEBACK_CACHE` | WRITE and SETATTR; waits | The same |
| Type `fuseblk` on a loop device | No request | SYNCFS; waits |

In 6.1 and 6.12, `fuse_sync_fs` in `fs/fuse/inode.c` returns 0 unless `fc->sync_fs` is set, before it
waits for pending WRITEs. Only `virtio_fs_get_tree` sets that. The server therefore can neither delay
the call nor fail it.

- **A hidden file with a dirty page**, which the node would keep while it has undurable changes, gets
  a WRITE that `syncfs` does not wait for.
- **A hidden dirty inode** would get the synchronous SETATTR of `fuse_write_inode`. But `fuse_iget`
  sets `S_NOCMTIME` and `S_NOATIME`, so no inode becomes dirty, unless the whole connection has the
  writeback cache. The kernel then ignores the server's size and mtime of every file, which breaks
  coherence between nodes.
- **`fuseblk`** receives SYNCFS from Linux 6.18, so it gains nothing on Debian 12. It needs root and a
  loop device for each mount, and changes the mount's type. The umount helper, the mount helper and
  users' own `findmnt` and monitoring rules select `fuse.tandemfs`, and the type would change with
  a kernel upgrade.
- **`FUSE_HAS_SYNCFS`** gives the same to a plain mount. The patch "fuse: allow FUSE_SYNCFS for
  privileged userspace servers" adds it to protocol 7.47, which none of the three kernels has. It is the
  way to take once a kernel exists to test it on.

## Decision

None is built. `syncfs` and `sync` add nothing to what the calls before them have guaranteed: a write
to a file that is still open, or a change that only the array's cache and a failing node hold, is
durable 20 ms later or after `fsync`.
