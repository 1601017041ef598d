# Cached directory entries

This cache was removed for bug 41. [directory-cache.md](directory-cache.md) describes its successor.

## Problem

With entry timeout 0 the kernel looks up every component of every path. That was 6 of a delivery's 14
requests, 15 of 23 in `mail/domain/user/Maildir`, and 7 of the 15 that `diff -r` sends for each entry.
An earlier note called caching unsafe, because the kernel starts a timeout when the caller processes
the reply, and because jiffies can stop. `fuse/entry_cache.h` states the invariants that answer this.
Kernel behavior was read in `fs/fuse/dir.c` and `fs/namei.c` of Linux 6.12, and tested on 7.3.

## Gain

These figures predate [permission checks in the kernel](kernel-permissions.md), which also permit entries
below private directories. FUSE requests, which do not depend on load:

| For each delivery or entry | Not cached | Cached |
| --- | --- | --- |
| Delivery in `mail/` | 14.0 | 8.1 |
| In `mail/domain/user/Maildir/` | 23.0 | 8.1 |
| The same, with mode 0700 from `user` down | 23.1 | 14.1 |
| With the preload library | 16.1 | 10.2 |
| `workloads/directory-entries 8`: one directory, consumed | 32.5 | 18.6 |
| The same, 1,000 Zipf mailboxes | 43.4 | 31.6 |
| `tree-commands /usr/include/boost/spirit`: `diff -r` | 15.0 | 8.7 |
| `cp -a`, which keeps its directories at 0700 until they are complete | 12.9 | 11.3 |
| `find`, `stat`, `grep -r` and `rm -rf`, which use descriptors | 1.1, 2.9, 7.3, 4.9 | the same |

`diff -r` took 0.42 s (0.29 to 0.44) instead of 0.55 s (0.53 to 0.57), and `cp -a` 0.54 s (0.46 to 0.60)
instead of 0.70 s (0.61 to 0.79), in three alternating runs on a shared machine. The delivery rate did not
change measurably, because no saved request is in the kernel's serial section: 64 nodes made 20,163
instead of 19,787 a second, with 948 µs of node CPU instead of 1,058 (one run each). With mailboxes and
consumers, three runs gave 7,000 to 8,200 a second against 5,000 to 10,200, and 0.18 entry locks for
each message.

## Cost

Median of 25 changes, in ms, of a directory that has just had 200 calls of `stat`:

| | Not cached | Cached |
| --- | --- | --- |
| `rmdir`; move, on the same mount | 0.4; 2.6 | 0.6; 3.5 |
| `rmdir`; move, on another node | 4.8; 7.4 | 6.9; 9.9 |
| `chmod 700` of its parent, on another node | 5.2 | 6.8 |
| The same on the same mount, whose `i_rwsem` blocks the invalidation | 0.3 | 11.7, at most about 110 |
| The 200 calls and the change | 49 to 77 | 20 to 32 |

A directory with fewer than eight recent lookups has no lock and no timeout. Changing a directory that
another node references costs one more lock request, whether or not it is cached there.

## Which lock

| Option | Verdict |
| --- | --- |
| None: answer ESTALE below an entry that has become wrong | `fstat` is not restarted, `open(O_PATH)` sends no request, and the daemon cannot tell a walk from a descriptor |
| One lock for all directories | A global rename lock |
| The directory's inode lock, which a lookup has anyway | Not built. `utimes` would wait for every kernel, and all users of the directory would queue behind it |
| The directory's otherwise unused page cache lock (chosen) | A waiting change holds no other lock, and only changes that matter take it |

## Ending a timeout

| Option | Verdict |
| --- | --- |
| Wait for the expiry | Every change of a busy directory would take up to 100 ms. It remains the bound |
| `inval_entry`, or `INC_EPOCH` | Detaches mounts and working directories, although the change may yet fail |
| `FUSE_EXPIRE_ONLY` (chosen for other mounts) | Needs the parent's `i_rwsem`, so two crossed renames block each other's. A reply in flight undoes it |
| Leave a rename on the same mount to the kernel | Another node sees the new name before the kernel has moved the dentry, and the new parent may be private |
| ESTALE for RMDIR or RENAME (chosen for the same mount) | The restarted call looks the entry up, and gets timeout 0 |

The timeout is as long as the directory has been busy, from 4 to 100 ms. A change therefore waits at most
about as long as the use that preceded it.

**A late start.** A thread's next request proves that it has processed its reply. If none comes, because
the thread has finished or waits for the rename mutex, procfs does: the thread has exited, sleeps, or has
used 10 ms of CPU time. Without the confirmation, `TimeoutThatStartsLateDoesNotOutlastARename` finds the
old name after the rename has returned. Expiry is then read on `CLOCK_MONOTONIC_COARSE`, which advances
with jiffies. A node also waits for it before it abandons its admission, because the coordinator then
reassigns its locks at once.

**Stopped jiffies.** A paused daemon's entries expire at least a fifth of a lease before its lease. A
paused or suspended machine's can outlive it by the rest of their timeout. The node cannot tell the two
apart afterwards, so after each rejoin `StaleWalkGuard` restarts the calls below an entry that has become
wrong. Its first version made `mkdirat` fail with ESTALE: `mkdir`, `mknod`, `symlink` and `link` are not
restarted for an error of their last lookup, only of the request after it. The guard cannot reach a call that
sends no restartable request, or one that procfs does not identify.

## Renames without a lookup of the source

`RenameGuard` expected to see the source's lookup, and a cached directory has none. Three errors could follow:

| Error | Remedy |
| --- | --- |
| EINVAL: the source is a former ancestor of a descriptor | Each lookup compares the parent links below a cached entry with the cached inodes, and restarts such a rename |
| ENOTEMPTY: the target is a former ancestor of the source | An entry is cached only while all its ancestors are locked and nested as on the volume |
| EEXIST or ENOTDIR: the source vanishes while the target's lookup waits | An entry that has lost its lock counts as a possible source, until something else has held its parent's `i_rwsem` |

For io_uring and 32-bit callers, the first restart would fail a `mkdir`. The guard restarts them only if the
ancestor's invalidation is still blocked after a second, as it is by a rename.

`RandomMovesOfCachedDirectoriesFailExactlyIfTheyFormACycle` found two bugs. At round 7,083, a source with the
name of a cached ancestor used up the restart; names are now matched with their parents. At round 90, also
without caching, a directory was renamed onto another dentry of itself, and the kernel marked it dead.
`RandomMovesByDescriptorFailExactlyIfTheyFormACycle` found a third: the guard skipped an ancestor that the
thread had just looked up, although that lookup was an earlier `open(O_PATH)`.

A caller outside the daemon's PID namespace turns caching off, because it can neither confirm a reply nor be restarted.

## Why it is the default

It was optional for a time, because of one hazard: when a whole machine is paused past its lease, jiffies
stop with it, so its kernel can follow a stale entry for up to 100 ms after it resumes. The node restarts
most such calls, but not those that lookups alone decide, `bind`, or io_uring and 32-bit calls. Permission
checks in the kernel made the cache necessary: without it a delivery takes 31 to 55 requests. A clock that stops
defeats the lease itself too, so the design assumes that none does.

## What remains

A tree command now sends one request for each system call, one LOOKUP for each file, and RELEASE. In a profile
of `cp -a`, `find`, `diff -r` and `rm -rf` without polling, 75% of the node's time is in the kernel, 56% in
switching and waking alone, and no function of the node exceeds 2%. These were rejected by reading the kernel:

| Option | Would save | Why not |
| --- | --- | --- |
| READDIRPLUS | Nothing | A file's entry and attributes have timeout 0, so it is looked up again |
| Cached attributes of files | 1.2 of 2.9 in `stat` | Not built. The shortest timeout is a tick, so each file would need a lock and a notification |
| No FLUSH for `O_RDONLY` | 0.9 of 7.3 in `grep -r` | `close` would not release a read lock; see `file-locks.md` |
| ENOSYS for OPENDIR | 0.2 of 1.1 in `find` | It is the check of read permission, and the kernel would then cache listings |
| ENOSYS for GETXATTR | 2.1 of 7.7 in `ls -l` | It is for the whole mount, which has ACLs |

The wakeup of the caller is over half of what is left. `grep -r` of 3,389 entries on one node, three runs:

| Placement | Seconds |
| --- | --- |
| Default: the node polls on another CPU | 0.98 to 1.10 |
| Node and caller bound to one CPU | 0.44 to 0.48 |
| Bound to two CPUs, without polling | 1.94 to 2.02 |
| The same, with an idle-priority loop on the caller's CPU | 1.40 to 1.54 |
| Only the node bound, and the caller started on its CPU | 2.13 to 2.28 |

The last row ended the idea of a node that moves to its caller's CPU. The reply wakes the caller while the node
still runs there, so the scheduler moves the caller to an idle CPU. Only binding the caller would help, and that is
not the node's to do.
