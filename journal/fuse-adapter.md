# The FUSE adapter: keeping the kernel from deciding anything

## Problem

The kernel caches names, attributes and pages, and decides some results from lookups that it made
moments earlier. Another node can change the volume between any two requests, and a paused daemon
can invalidate nothing. Each result must still be one that a local disk could give.

## Decisions

**No kernel caching.** Timeouts are 0, opens use direct I/O, and the filesystem checks permissions.
A delivery from `tmp/` to `new/` cost 11 requests (measured: 55,006 for 5,000 deliveries). Busy
directories have since become the exception: [directory-entries.md](directory-entries.md). The kernel
now checks permissions too: [kernel-permissions.md](kernel-permissions.md).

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
| ESTALE when one thread's consecutive lookups find a singly linked inode under two names (first design) | Restarts the call, which is harmless for any call |

In 600 three-way claims, half of them with the flag, the restart ran 322 times,
and every loser got ENOENT. The next decision has replaced this detector, and restarts only the
calls that it cannot identify.

**A target that appears after the source has vanished.** The kernel derives EEXIST, EISDIR and
ENOTDIR from two lookups whose results may never have been true together. After a lookup that does
not descend from the thread's previous one, `RenameGuard` checks that the previous inode is
unchanged. That adds two operations on cached locks to a delivery, and no request or system call.

| Reply if it has changed | Verdict |
| --- | --- |
| ESTALE | Works once in a call. To a revalidation it only means "look up again", and the daemon cannot tell a revalidation from a fresh lookup |
| ENOENT | Makes the kernel send RENAME, but is wrong if the previous lookup belongs to an earlier call |
| ENOENT if `/proc/TID/syscall` shows a rename with these two last components (chosen) | Works any number of times in a call |

Names alone do not identify the target in `renameat(a, "f", b, "f")`. The first version left that
case open, and could mistake the source for the target of an earlier call's lookup. The inspection
now also takes the inode number of each parent, by repeating the walk from `/proc/TID/fd/N`, `cwd` or
`root`. If a symbolic link prevents that, the call gets ESTALE instead. So do an io_uring worker and
any caller of a daemon without ptrace access. The renames of 32-bit x86 programs are decoded. A race
test of 3,000 rounds never met this window; the test that does stalls the target's lookup on a lock.

**Callers that the node's PID namespace does not contain** cannot be served exactly. Containers on
the node's host are not among them: the kernel translates their IDs. But if the node itself runs in
a container, every outside caller has the ID 0 (`pid_nr_ns` with `fc->pid_ns`, which is fixed at
mount time, in `fs/fuse/dev.c`). Take LOOKUP(s), a remote change, and LOOKUP(t):

- `stat(s); stat(t)` needs t found. `renameat2(s, t, RENAME_NOREPLACE)` needs anything else, because
  `do_renameat2` returns EEXIST for a positive target before it calls the filesystem.
- Both send the same bytes: `fuse_lookup_init` passes the parent and the name, and no lookup flag.
- ESTALE is the only reply that suits both, and `retry_estale` honours it once in a call. Without
  thread IDs the node cannot tell whether a call has had it.

`AnonymousRenameGuard` therefore gave ESTALE as rarely as it could. It is deleted, because the node [refuses those callers](unidentified-callers.md).

| Option | Verdict |
| --- | --- |
| Hold the source's lock until the rename is sent | Deadlocks with a remote rename that holds the target's bucket |
| A further lock, below the buckets, that each removal takes | A round trip for every consumer's `unlink`, in every deployment |
| ESTALE once for each target, and only while the parent of a vanished source has stayed locked since before that change (chosen) | An entry invalidation needs the parent's `i_rwsem`, so its completion proves that no rename is between its lookups |

In 500 three-way claims, every loser got ENOENT. A call that meets two such races fails with ESTALE and
changes nothing. So can a `link` or `mkdir` onto an existing name after one, because `filename_create`
passes the error on.

On Linux 6.1, 8 of 500 claims by io_uring still gave EEXIST. `fuse_rename_common` keeps the dentries there
after ENOENT, so the guard took a revalidation for a fresh lookup, and its one ESTALE restarted nothing.
Calls by io_uring [no longer use](bugs/29-unidentified-callers.md) this guard.

The rename ioctl of [concurrent-renames.md](concurrent-renames.md) needs no such inference.

**Directory moves over a stale dentry tree.** `lock_rename` finds ancestors among dentries, so after
another node has moved a directory the kernel can give EINVAL or ENOTEMPTY without a request.

| Option | Verdict |
| --- | --- |
| ESTALE for a RENAME into a stale chain | Misses stale links inside the moved subtree and below descriptors, and works once in a call |
| Fail the revalidation, then return the same node ID | `d_splice_alias` brings back the same dentry, which is still the ancestor |
| A new node ID for the supposed ancestor, if the volume says that it is none (chosen) | Its new dentry has no descendants, so RENAME is sent. No restart is needed |

The old dentries are detached as by a remote rename: `getcwd` fails below them. The guard learns the
other parent from the thread's previous lookup. It first trusted the thread's own walk to prove an
ancestry, but that walk may be an earlier `open(O_PATH)`. It now always asks the volume: one
operation on cached locks for a rename below a subdirectory, and no request.

In `renameat(AT_FDCWD, "/m/a", c, "x")` no lookup leads to `c`, so the lookup of `a` is like any
step of a path walk.

| Option | Verdict |
| --- | --- |
| Check every directory below `a` on each lookup | Costs the size of the node table |
| Report each lost directory lock, and renew the former ancestors | Breaks `getcwd` and mounts in `a` after every remote move out of it, although no rename follows |
| Invalidate the entry of `c` | An unhashed dentry keeps `d_parent`, which is all that `lock_two_directories` reads |
| Act on the target's lookup (chosen) | The kernel tests for ancestry only after both lookups, and the second names `c` |

The guard retires `a` and answers ESTALE. In the restarted call it knows the other parent at the
source's lookup, so no second ESTALE is needed. For the same reason as in the third row, the node
table keeps each dentry's parent after a local `rmdir` has removed its name.

**Invalidations come from a child process, not a thread.** An entry invalidation waits
uninterruptibly for the directory's `i_rwsem`. If the daemon is killed while a caller holds that
lock, a thread would keep the device open and nothing would ever answer the caller. The child owns a
clone of the device and fails the remaining requests. Checked by stalling a create, seeing the child
blocked in `fuse_reverse_inval_entry`, and killing the daemon: both callers returned and the child
exited. A watchdog process covers the case that both are killed.

**Pruning before entry invalidation.** In a steady state each delivery evicts one node, and an entry
invalidation would take the hot directory's lock each time. `FUSE_NOTIFY_PRUNE` (protocol 7.45)
takes none and ignores nodes that are in use. With a limit of 1,000 nodes, 20,000 deliveries and
3,000 new directories pruned 22,007 nodes and invalidated no entry. Entry invalidation remains for
older kernels and for nodes that survive pruning. It spares open files and directories.

**Pages and file locks** have their own entries: [page-cache.md](page-cache.md) and
[file-locks.md](file-locks.md).

**FIFOs and sockets.** The kernel opens and connects to them without a request, and checks their
permissions itself. Before `default_permissions`, a caller without permission got a separate kernel
inode, with another pipe. That could not enforce one direction, because `/proc/self/fd/N` reopens the
inode without a lookup.

**File handles** hold only a node ID and a generation (`fuse_get_dentry`). IDs began at 2 on each
mount, so a handle opened another file after a restart. They now begin at a random 62-bit number.

**Several mounts.** Each mount point has its own connection, node table and notifier on the one
`FileSystem`. To each other they are remote nodes, so nothing above changes.

**What the kernel still decides.** `link` from a name that is being replaced can give
ENOENT, and `stat` can show 0 links, both as on ext4. A call that lacks permission and also names
a missing path or the wrong file type gets the second error, where ext4 gives EACCES.

**Recreated inodes.** An inode that a rejoin creates again at another address keeps its old
identifier in the node table, so the filesystem reports its unlinking under every identifier.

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
