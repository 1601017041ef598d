# The kernel's copy of a file's size

Kernel functions are named as in Linux 6.12, and are in `fs/fuse/` unless a path is given.

## Problem

The kernel reads `i_size` without a request in `generic_write_checks` and `generic_copy_file_checks`
(`fs/read_write.c`), `filemap_fault` and `filemap_splice_read` (`mm/filemap.c`), `flock64_to_posix_lock`
(`fs/locks.c`), `fuse_direct_IO`, and for `FIONREAD`. The first design followed the size only for files with
pages, `O_APPEND` or `O_DIRECT`, never lowered it, and delayed updates by 100 ms once eight had gone unused.
After a remote append `sendfile` returned 0 and a mapping raised SIGBUS, and `RWF_APPEND` overwrote the append.

## Whom to tell

Any open file can be affected, and an open must not cost a round trip.

| Option | Verdict |
| --- | --- |
| A size lock that each watcher holds shared (the first design) | A round trip for each open. Between its release and its next grant a watcher also misses changes |
| Take that lock only when the inode's lock leaves | Not built. It waits against the lock order, and deadlocks with a third node |
| A broadcast to the holders of the inode's lock (chosen) | A kernel that knows the inode already holds a reference. A delivery is the sole holder and sends nothing |

The broadcast does not carry the size. Each watcher reads the inode, so it sees only durable changes and
needs no ordering of notices. That costs the writer a flush.

## How to set it

- `FUSE_NOTIFY_STORE` only raises the size. A stored byte could overwrite one in a dirty page, so the store gets
  an unmapped buffer: `fuse_notify_store` raises the size and then fails with EFAULT.
- `fuse_change_attributes` silently ignores a LOOKUP or GETATTR reply that any other update has crossed.
- `fuse_do_setattr` always applies its reply, and runs under `i_rwsem`. So the node calls `utimensat` on its own
  mount (`size_channel.h`). `open_by_handle_at` would reach the inode too, but needs a capability.

The update cannot be awaited while a local change holds `i_rwsem`, because that change may be announcing itself to
the first node. A store covers growth then, and the update follows.

The history checker later found a stale `stat` of a file that was not open, twice in 650 faults. While a
local truncation is in progress, Linux 7.3 replaces a larger size in a GETATTR reply with its own. So a store
precedes such a reply for closed files too. The first fix omitted it once the SETATTR had been answered, although the
kernel applies that reply later; its test then failed under load. It also found that the control directory can get a GETATTR whatever
its timeout. The node had refused that, which ended all size updates of about 1 mount in 100.

## Which writes are appends

`fuse_write_flags` sends the descriptor's flags, not the call's. At the true end of the file both readings agree,
which the transaction checks at no cost. An offset that the kernel's size has not had since the last request under
`i_rwsem` is no append. Only what is left needs procfs. If the caller is hidden there, the write fails with
EINTR: nothing was written, most runtimes repeat the call, and the size is current by then.

The source shows that this error, like ENOSPC, could itself lose data. After a failed asynchronous write, `fuse_direct_IO` calls `fuse_do_truncate` with
the kernel's size, which would remove the other node's append. Such a truncation [applies only at the true size](bugs/115-rollback-removes-appends.md).

## Split appends

`fuse_get_user_pages` ends a request after 256 pages or segments, and nothing marks the last request of a call.

| Option | Verdict |
| --- | --- |
| Raise `fs.fuse.max_pages_limit` | Not built. A setting of the whole machine, which Debian 12's kernels lack |
| Read the call's length from procfs | Not built. Needed for each append of 256 bytes or more, and impossible for hidden callers |
| An append lock that is released during the node's own SETATTR (chosen) | `i_rwsem` proves that no call is in progress. Taken only while the file is open elsewhere |

## Cost

Milliseconds for an append of 100 bytes, in two runs each on a machine with a load average of about 60:

| Case | Before | Now |
| --- | --- | --- |
| The file is open on one node | 0.02 | 0.02 |
| Another node has only looked it up | 0.02 to 0.03 | 0.02 |
| Another node has it open and is idle | 0.03 to 0.06, with a stale size | 4.4 to 4.6 |
| Two nodes append in turn | 5.1 to 5.6 | 8.0 to 8.2 |
| Two nodes append at once | 1.3 to 1.4 | 7.2 to 8.1 |

A size in the broadcast would save the flush and the handoff of the third row. It was not tried.

## What remains

| Case | Source |
| --- | --- |
| The offset after overlapping appends | `fuse_direct_io` adds the byte count to the offset that it chose; the reply has no other field |
| EINTR, and `RWF_NOAPPEND` at an outdated end, for hidden callers | `fuse_write_flags` |
| A truncation during a local write | `fuse_direct_write_iter` holds `i_rwsem`, and `fuse_write_update_attr` raises the size after the reply |
| A change during an open that creates or truncates | `fuse_create_open` and `fuse_truncate_update_attr` set the size after the reply, without that inode's `i_rwsem` or a version check |
| A paused or cut-off node | None of the readers of `i_size` checks a timeout |
| The stall of 1 s | A truncation blocks its kernel's write-backs (`fuse_set_nowrite`) until it returns, and a call on the other node can hold `i_rwsem` while it waits for those pages. Six processes that mixed truncations, stores and eight other calls on one file reached the timeout 16 times in 25 s, and lost nothing. One that only stored and truncated, beside a remote reader, reached it in 18 of 200 rounds |
