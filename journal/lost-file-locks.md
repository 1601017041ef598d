# Lost file locks

## Problem

A holds `flock` on `lock` and its node is paused. B takes the lock and writes `journal`. A resumes and
overwrites `journal`, because only the descriptor of `lock` failed. Every file lock also ended with its
node's admission, so each restart of the block server cost all locks of the cluster.

Failing all changes of a former holder makes a loss expensive. So the work has two halves: lose few locks,
and find exactly who relied on a lost one.

## Keeping locks across a restart

Two things are needed. Nobody may be granted a lock before the live nodes have reported theirs, and a node
needs proof that its locks were not reassigned *before* the restart.

| Option | Verdict |
| --- | --- |
| The lock servers keep their tables across the restart | Not built. It fails if a lock server dies too |
| A fixed grace period, as in NFS | Not built. Every restart stalls lockers for the whole period, and it gives no proof |
| Prove it by the fence generation having advanced by one | Not built. Generations start again with each boot, and a failover of the coordinator skips one |
| A counter of absences for each node in the view | Not built. The view record had 64 free bytes |
| A node state *rejoining*, and the join token as the proof (chosen) | No change of the record's layout, and no wait once all nodes are back |

A node with file locks asks for an admission that continues its last one. The coordinator grants that only
from the rejoining state, to the process whose token the record holds. A node that sees itself absent
drops the request. The token is cleared and flushed before any view shows the node absent, so a power loss
cannot bring it back. That adds one flush to a recovery. A token lies within one sector, so it is valid in
a torn record too.

`RandomFileLockTest.BlockServerRestartsCostNoLock` found two more ways to lose a lock:

| Seeds that failed | Cause | Fix |
| --- | --- | --- |
| At least 4 of 8 | After a second restart during a join, the node used its connection to the earlier boot, and abandoned the new admission at once | It connects again if the boot id differs |
| 4 of 600 | With all lock servers down for over 9/8 of a lease, every node abandons its admission | A node that abandons with file locks also becomes rejoining, for half a lease. A whole one stalled the waiters for 3.8 s when it was cut off from the array |

All 600 seeds then passed. The real test hung instead: the child that was to start the block server closed
its inherited descriptor of the locked file, and that close waited for a session. A script under `flock 9`
would do the same. Such a close now returns if the array has received the writes concerned.

## Keeping locks across a fence

A paused node must lose its locks to whoever wants them, but most are wanted by nobody. The server keeps
the locks of an absent node as expired records, and erases an owner with the first answer that contradicts
it. `F_GETLK` counts, because programs use it to conclude that the holder is dead. A record that still
exists is the proof, and the node reclaims it in one round trip. It does not survive its server.

## Who is a former holder

A request names a thread and a user. Only reads, writes and FLUSH name a descriptor table, and nothing
reports `fork`.

| Option | Verdict |
| --- | --- |
| The process that set the lock | Not built. After `flock 9` it has exited |
| That process, the opener and their descendants | Not built. It misses a daemon that was reparented, and includes children that closed the descriptor |
| Any process that has the file open | Only the fallback. Each Dovecot process has the same index files open |
| `lock:` lines in `fdinfo` | They show the kernel's own list, to which `fuse_file_flock` adds nothing |
| Duplicate the caller's descriptors of that inode with `pidfd_getfd`, and send `F_GETLK` through each (chosen) | The request carries the FUSE handle, which is exact |

The check runs at the start of each attempt of a transaction, so it covers a call that waited through the
fence. While no lock is lost it is one test for an empty table. The duplicates are closed after the result
is delivered, because `fuse_flush` takes the inode lock, which the inspected caller may hold.

`close` removes a descriptor from its table before it sends FLUSH, and an exiting process has no table.
Both would let a former holder's buffered writes be repeated, so a close in progress counts as a
descriptor, and a missing table as unknown.

## What the kernel forces

All in `fs/fuse` of Linux 6.12.

- A caller outside the node's PID namespace has the thread ID 0. Only its user ID remains. Failing every
  such caller would let one user's lost lock stop all others.
- `fuse_lk_fill` sends the same fields for a process's lock and a description's.
- A store to a cached page sends no request, and `__fuse_write_file_get` picks any mapped file for the
  write-back. The node therefore remembers the opener and the last page reader of each `O_RDWR` handle,
  and refuses the file's write-backs if one is a former holder. It forces them out before the loss ends.
  Reading `/proc/PID/maps` was rejected: it needs a lock that `munmap` can hold while it waits for the
  write-back.
