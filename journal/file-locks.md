# File locks

## Problem

Dovecot, SQLite and mbox delivery need `flock` and `fcntl` locks. Left to the kernel, they exclude only
users of one kernel inode, and each name and mount of a file has its own. The first release therefore
answered ENOLCK.

## Where the ranges live

| Option | Verdict |
| --- | --- |
| A range table as the value block of a cluster lock | Not built. The value is lost with a lock server, holds 4 KiB, and gives waiters nothing to wait on |
| A table on the volume | Not built. A flush for each lock, a format change, and cleanup after each recovery |
| Ranges cached on the node and revoked | Not built. It saves the round trip of an uncontended lock, but `F_GETLK` and every non-blocking request would have to wait for the holders |
| The lock server arbitrates each request (chosen) | One round trip for each call. Failover and recovery reuse the shard reports |

A lock and unlock took 172 µs together, beside 14 µs for `fstat`. Each of 1,000 disjoint ranges took 88 µs,
and each of 30,000 took 90 µs (loopback, 32 cores with a load average of 80).

**Raising and lowering are separate messages.** One message that sets a range can both add and give up
rights. If its reply is lost, the node reports the old, stronger lock to a server that has already granted
it to someone else. So a request only raises, and a node lowers its own record before it tells the server.
The same `kRetain` message unlocks, downgrades and cancels. It can cross a grant to another thread of the
same owner, so the node repeats the requests that it overlaps. Without that for `kTry`, all eight seeds of
`RandomFileLockTest` fail.

**Deadlocks** were at first found on one file only, because a full search puts all byte-range locks on one
server. [Bug 40](bugs/40-broken-link-and-lock-cycle.md) accepted that cost.

## Learning of `close`

`locks_remove_posix` returns early unless the kernel's own list for the inode has a lock, and FUSE adds
none to it (Linux 6.12). Only FLUSH carries the closing process's lock owner.

| Option | Verdict |
| --- | --- |
| Release at RELEASE only | Wrong whenever the description has another reference: a child that inherited it keeps its parent's lock |
| FLUSH only for files that are locked | `FOPEN_NOFLUSH` is fixed at open, before the first lock, and ENOSYS is for the whole mount |
| Look for the descriptor in procfs on a conflict | Not built. It misses a closed duplicate and other PID namespaces |
| FLUSH, except for a file created with `O_WRONLY\|O_CREAT\|O_EXCL` | Used at first. It saved a delivery one request, and a lock on such a file ended only at RELEASE |
| FLUSH for every file (chosen) | `close` has to wait for the receipt of its writes anyway |

FLUSH has a cost that was not foreseen: a child process that closes an inherited descriptor waits for a
paused daemon, which hung one existing test.

RELEASE ends `flock` and description locks, and arrives after `close` has returned. FLUSH therefore
announces the close to the server, and for 100 ms a non-blocking request that conflicts with that owner is
repeated. If the close was not the last one, its EAGAIN is that much later.

The request does not say whether its owner is a process or a description. Each owner is released when the
last handle through which it has locked is, which is right for both.

## Unlock

An exclusive unlock first makes the node's acknowledged changes durable. Otherwise a write that preceded
the unlock could vanish and return under the next holder. It costs one flush if anything was written. A
shared unlock does the same for its own file. At first it missed that file's open write batch and dirty
pages.

The node can get dirty pages only by dropping all pages. Doing that at every shared unlock took a query of
SQLite in WAL mode from 0.3 ms to 3.9 ms, because each reader locks a range of the mapped index. A shared
unlock therefore does it only if it leaves the owner no lock on the file, and the query takes 0.36 ms.

[Lost file locks](lost-file-locks.md) covers fences and restarts.

## Many holders of one file

A process with 16,000 shared flocks on one file needed quadratic time to exit. Each `close` copied the
file's table of holders on the node, and the server compared each request with every holder, even a
request that can conflict with nobody. The node now indexes owners by handle, and the server keeps the
holders of exclusive ranges apart, so that a shared request examines only those. A holder costs 7 messages,
comparisons and table visits from its lock to its release, whatever their number. An exclusive request for
a byte range still examines the holders until it finds a conflict, as Linux does.

| Exit with this many locks, single runs on a loaded machine | Before | After |
| --- | --- | --- |
| 4,000 | 2.98 s | 0.22 s |
| 16,000 | Locking and exit took over 150 s | 1.77 s |

## Directories

`flock` on a directory is local to its mount. The system call uses `f_op->flock` if the file has one, and
otherwise the kernel's own list (`fs/locks.c`). `fuse_dir_operations` in `fs/fuse/dir.c` has neither
`flock` nor `lock` (Linux 6.12), so the node can neither pass the call on nor fail it.
