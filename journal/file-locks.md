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

**Deadlocks** are found on one file only. Files hash to different servers, and a full search would put all
file locks on one.

## Learning of `close`

`locks_remove_posix` returns early unless the kernel's own list for the inode has a lock, and FUSE adds
none to it (Linux 6.12). Only FLUSH carries the closing process's lock owner.

| Option | Verdict |
| --- | --- |
| Release at RELEASE only | Wrong whenever the description has another reference: a child that inherited it keeps its parent's lock |
| FLUSH only for files that are locked | `FOPEN_NOFLUSH` is fixed at open, before the first lock, and ENOSYS is for the whole mount |
| Look for the descriptor in procfs on a conflict | Not built. It misses a closed duplicate and other PID namespaces |
| FLUSH, except for a file created with `O_WRONLY\|O_CREAT\|O_EXCL` (chosen) | A delivery has no new request, and every other `close` has one. A lock on such a file ends at RELEASE. `O_APPEND` marks a new mbox, which gets FLUSH |

FLUSH has a cost that was not foreseen: a child process that closes an inherited descriptor waits for a
paused daemon, which hung one existing test.

RELEASE ends `flock` and description locks, and arrives after `close` has returned. FLUSH therefore
announces the close to the server, and for 100 ms a non-blocking request that conflicts with that owner is
repeated. If the close was not the last one, its EAGAIN is that much later.

The request does not say whether its owner is a process or a description. Each owner is released when the
last handle through which it has locked is, which is right for both.

## Fences

A fenced node redoes acknowledged writes unless another node has written the file. That is not enough under
a lock: the next holder may have read the file and not yet written.

- Writes under a lock are never redone, and their descriptors fail from then on.
- An exclusive unlock first makes the node's acknowledged changes durable. Otherwise a write that preceded
  the unlock could vanish and return under the next holder. It costs one flush if anything was written.
- Taking the locks again after a rejoin was rejected. Nothing shows that nobody held them meanwhile, and a
  lock file's content does not change when it is used.
