# Directories that another mount moves

## Problem

A process worked in `old/d`, and another node moved that to `new/d`. `unlink("../f")` then removed
`old/f`, and `getcwd` gave the old path and later ENOENT. `follow_dotdot` (`fs/namei.c`) and `getcwd`
(`fs/d_path.c`) read the dentries and send no request, and no notification moves a dentry.

## Moving the dentry

| Option | Verdict |
| --- | --- |
| Invalidate the old entry | An unhashed dentry keeps its parent |
| One node ID for each directory | The dentry moves only when somebody looks up the new name, and that caller gets ESTALE during any local rename between directories |
| ESTALE for every use of a moved directory | Safe, but a local disk gives no error. It remains the last resort |
| A helper thread looks up the new name (chosen) | Mounts move too. `__d_unalias` (`fs/dcache.c`) only tries the rename mutex, which deliveries hold nearly always |
| The helper renames, and the node only pretends to (chosen if the lookup fails) | Queues for the mutex. Fails for a mount point |

## When

`..` needs search permission, so the kernel first sends GETATTR for the directory that it leaves.
Cached attributes end before a move. The reply waits until the dentry has the right parent, which
makes `..` exact also after a fence.

The caller may hold a kernel lock that the helper needs, so it gets one ESTALE if the helper is blocked.
A rename without `..` or a symbolic link does not wait at all. At first the history checker saw renames
fail with ESTALE, 4 times in 170 faults. The guess that a stall had used up the timeout was wrong: with
30 s, they failed after 30 s. Identifying the call repeated its walk, which blocked on the rename's own
locks, so the rename waited for a helper that needed its mutex. That walk is now a separate step.

Fixed timeouts of 200 ms for that restart, and of a second for the rename's wait, expired under emulation,
and `..` failed with ESTALE. Time now counts only while the helper waits for a kernel lock, no rename
proceeds and the node has no request to work on.

`getcwd` has no such request, so the rename has to wait for the other mounts.

| Option | Verdict |
| --- | --- |
| One lock that every node holds | A paused node would delay every move |
| A lock for each directory that a kernel knows | A further lock request for each component of a cold path |
| Take that lock only when the directory's inode lock is revoked (chosen) | No message unless the inode changes. At first it cost a coroutine for each known directory; see `rejoin-cost.md` |

At first a watch kept the revoked inode lock until the move lock was granted. An earlier announcement could
be waiting for a rename that needed that inode, and racing moves stalled in steps of the 1 s timeout. The
watch now only sends its request first.

The first version left a removed working directory its path on Linux 6.1 under emulation. It skipped
a dentry that was marked as possibly unhashed.

## What the kernel forces

- A rename holds its mount's rename mutex until it returns (`lock_rename` in `do_renameat2`). Two mounts
  that move directories at once would wait for each other, so they give up after 5 ms, and `getcwd`
  is late until both have returned. It is also late while a node is paused or fenced.
- A revalidation of the old name that is in progress during the move unhashes the dentry, wherever
  it is by then (`lookup_fast`). That detaches mounts below it, and `getcwd` gives ENOENT until the
  helper repeats its lookup 50 ms later.
- A name has one hashed dentry. If a process enters the new name before the mount has followed, and
  another uses the old dentry, `getcwd` gives the former ENOENT. Its `..` is right.
- The helper needs a path to the mount. If neither the mount point nor a bind mount in its namespace is left,
  calls in a moved directory fail with ESTALE. So do those in a directory that was moved and then removed
  before the mount could follow, because no lookup can return it. That error changes nothing
  (`DirectoryLimitsTest.ParentOfAMovedAndRemovedDirectoryGivesEstaleAndChangesNothing`).

## Deleted with the unidentified callers

A caller without a readable stack might hold a lock that the helper needs. A deadlock detector restarted it after 200 ms, and the helper repeated its
lookup for 500 ms before it took that lock. Both went when the node began to [refuse such callers](unidentified-callers.md), together with
`AnonymousRenameGuard` and the fallbacks of a node without capabilities ([names.patch](../experiments/hidden_callers/names.patch)).
An io_uring worker has a thread ID and a stack, and used none of them. A caller that a security module hides never waits for a move: it gets ESTALE until the mount has followed.
