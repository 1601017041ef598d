# The FUSE adapter: keeping the kernel from deciding anything

## Problem

The kernel caches names, attributes and pages, and decides some results from lookups that it made
moments earlier. Another node can change the volume between any two requests, and a paused daemon
can invalidate nothing. Each result must still be one that a local disk could give.

## Decisions

**No kernel caching.** Timeouts are 0, opens use direct I/O, and the filesystem checks permissions.
A delivery from `tmp/` to `new/` costs 11 requests (measured: 55,006 for 5,000 deliveries).

**A node ID for each name.** The table mirrors the kernel's dentries. The first design moved only
the node whose inode matched the rename's result. But the kernel moves the dentry that it looked up,
whatever the rename found, so the table would then hold a name under which an invalidation finds
nothing. All nodes of the source name now move.

**Claiming a name with `RENAME_NOREPLACE`.** The loser finds the source, then finds the same file
as the target, and the kernel returns EEXIST without asking. A local disk gives ENOENT.

| Option | Verdict |
| --- | --- |
| Hold the source's lock across both lookups | A LOOKUP does not say that a rename follows, so every lookup would hold a lock for an unknown time |
| Report the target as absent | Wrong if the lookup belongs to the thread's next system call |
| ESTALE when one thread's consecutive lookups find a singly linked inode under two names (chosen) | Restarts the call, which is harmless for any call |

In 600 three-way claims, half of them with the flag, the restart ran 322 times,
and every loser got ENOENT. This covers the claim only.
If the source is removed and an *unrelated* target appears between the
two lookups, the caller still gets EEXIST, EISDIR or ENOTDIR instead of ENOENT.

**Invalidations come from a child process, not a thread.** An entry invalidation waits
uninterruptibly for the directory's `i_rwsem`. If the daemon is killed while a caller holds that
lock, a thread would keep the device open and nothing would ever answer the caller. The child owns a
clone of the device and fails the remaining requests. Checked by stalling a create, seeing the child
blocked in `fuse_reverse_inval_entry`, and killing the daemon: both callers returned and the child
exited. If both processes are killed at that moment, `umount -f` is needed.

**Pruning before entry invalidation.** In a steady state each delivery evicts one node, and an entry
invalidation would take the hot directory's lock each time. `FUSE_NOTIFY_PRUNE` (protocol 7.45)
takes none and ignores nodes that are in use. With a limit of 1,000 nodes, 20,000 deliveries and
3,000 new directories pruned 22,007 nodes and invalidated no entry. Entry invalidation remains for
older kernels and for nodes that survive pruning. It spares open files, directories with known
children, and directories for which `chdir` has asked. It cannot see that an idle directory is a
mount point, and would detach that mount.

**Pages.** Private mappings use the page cache, and so do `splice` and `sendfile` on kernels whose
`fuse_splice_read` ignores direct I/O (7.3 did; the upstream fix calls `copy_splice_read`). They
send no request for a cached page, so only a lock release that waits for the kernel could make them
exact, and that deadlocks. Instead, `open` and `fstat` drop stale pages, and a file that has filled
the cache is polled every 100 ms while it is open. On those kernels `sendfile` sees growth only
after `open` or `fstat`. `DIRECT_IO_ALLOW_MMAP` is off: shared mappings fail with ENODEV.

**File locks fail with ENOLCK.** Left to the kernel they would succeed and exclude no other node,
and mbox or SQLite users would corrupt their files without an error.

**What the kernel still decides.** Without `default_permissions` it checks no permission for opening
a FIFO, connecting to a socket or following `..`, and the `fs.protected_*` sysctls have no effect.
After an append, the descriptor's offset comes from a size that may be stale; the data is right.
`RWF_APPEND` is not visible to the daemon. `link` from a name that is being replaced can give
ENOENT, and `stat` can show 0 links, both as on ext4. A call that lacks permission and also names
a missing path or the wrong file type gets the second error, where ext4 gives EACCES.

**Known gap.** An inode that a rejoin creates again at another address keeps its old identity in the
node table. If another node then unlinks it, its space returns only after the next lookup of its
name or its eviction by the node limit.

## Cost of the adapter

One thread delivering 100-byte files with fsync to an in-memory `FileSystem`, so that only the
kernel and the adapter are measured. Linux 7.3 in a 32-core VM with a load average of 15 to 20;
5,000 deliveries, three runs.

| Placement | µs a delivery | Daemon CPU, µs | Waits for input, per request |
| --- | --- | --- | --- |
| Caller and daemon on one core | 156 to 180 | 82 to 92 | 0.10 to 0.15 |
| Unpinned | 366 to 1,128 | 164 to 476 | 0.27 to 0.91 |
| Two cores | 595 to 703 | 258 to 322 | not counted |
| Two cores, polling for 200 µs | 263 to 432 | 262 to 432 | not counted |

A request costs one `read` and one `writev`, and a wait adds a failed `read` and an `epoll_wait`.
Wakeups dominate: the adapter's user time is about 2 µs a request. Polling halves the latency but
occupies a core for each busy daemon, so `FuseOptions::polling_duration` is 0.

libfuse 3.14 never sends `FUSE_PARALLEL_DIROPS`, so the INIT reply is patched. Three lookups in one
directory, each delayed by 500 ms, then took 0.51 s together.
