# Permission checks in the kernel

## Problem

The node checked permissions alone, and read supplementary groups from procfs. Tests showed three
faults that no change of the node could fix:

| Fault | Cause, in Linux 6.1 and 6.12 |
| --- | --- |
| io_uring callers had the groups of an earlier moment, and callers outside the node's PID namespace had none | A request carries one user and one group. procfs shows a worker's own credentials, not its submitter's |
| Another user's FIFO needed both read and write permission | Without `default_permissions`, `fuse_permission` (`fs/fuse/dir.c`) permits every open of a FIFO |
| A denied `stat` detached mounts and broke `getcwd` | `fuse_dentry_revalidate` invalidates the dentry for every error but ENOMEM and EINTR |

## Options

FUSE requests for one delivery by a user who owns `tmp/` and `new/`, on Linux 7.3, over 1,000
deliveries:

| Option | In `t1/` | In `mail/domain/user/Maildir/`, mode 0700 | Verdict |
| --- | --- | --- | --- |
| Checks in the node, denying what it cannot know | 15.0 | 24.0 | Wrong EACCES, and the last two faults remain |
| `default_permissions` | 31.0 | 55.0 | Right, and too costly |
| The same with cached directories (chosen) | 19.2 | 19.4 | |
| The same, if the mount's root has mode 0705 | 16.3 | 16.8 | |

The kernel reads the ACL of a directory that has group permissions and that the caller does not own.
It did so for the root in every walk, although the root's attributes were cached. If the user owns
neither `tmp/` nor `new/`, the chosen option takes 25.3 requests.

Eight nodes with a 1 ms flush, on a machine with a load average of 70; medians of three alternating
runs. The second build has other changes too.

| | Checks in the node | Chosen |
| --- | --- | --- |
| One directory: deliveries a second; µs of node CPU | 3,196; 928 | 2,855; 1,149 |
| 1,000 mailboxes with consumers | 3,047; 1,896 | 2,449; 2,465 |

Nine requests are out of reach with this option. Seven of the sixteen are GETATTR: one for the new
file, and six for `tmp/` and `new/`, which cannot be cached because other nodes change their mtime.

## The GETATTR of a busy directory

A permission check and a `stat` send the same request (`fuse_do_getattr`), and the mtime of a
directory with several writers takes milliseconds.

| Option | Verdict |
| --- | --- |
| Always compute the times | Six times for a delivery, three of them under the kernel's locks |
| Cache the mode but not the times | Not built. Every reply validates all attributes (`fuse_change_attributes_common`), so a `stat` would be stale until a later invalidation |
| Infer the call from the thread's previous requests | Not built. A failed lookup and then `fstat` look like a creation |
| Ask procfs, and compute the times unless it shows a permission check (chosen) | An unknown caller costs time, and gets no wrong answer |

`/proc/TID/syscall` takes 2.6 µs through an open descriptor, and 8.3 µs with the `open`. It settles
creations, renames and removals. For the rest, such as a `stat` of a file in the directory or an
io_uring worker, `/proc/TID/stack` takes 12 µs. Callers outside the node's PID namespace have
neither: two such nodes made 215 deliveries a second into one directory, where ordinary ones made 377.

### Reading procfs less often

The first version skipped procfs only for a directory that had not changed for 100 ms, so each delivery
made six reads: two for the creation and four for the rename. The delay was needed because the test and
the read of the times were separate operations, and a change between them would have made a permission
check wait for a flush.

Now one transaction reads the inode, and adds the times if the root page is cached, durable and not in a
shared period (`has_cached_times`). That reply is right for both kinds of caller, so procfs is read only
for the others. No delay is left to tune.

Reads for one delivery, and the share of the node's CPU samples in the detector and in the tests for
cached times. One run of 3 s each, with a 1 ms flush, on a heavily loaded machine:

| Load | Reads before | After | Samples before | After |
| --- | --- | --- | --- | --- |
| One node, one thread | 6.0 | 0.0 | 2.8% | 0.5% |
| The same with 5,000 entries | 6.0 | 0.0 | 3.1% | 0.4% |
| One node, four threads | 6.0 | 1.9 | 2.5% | 1.6% |
| Four nodes in one directory | 6.0 | 6.0 | 2.4% | 2.5% |

Requests and lock round trips did not change. A `stat` of a directory whose times are not cached now
takes two operations, and so one more ping with a stoppable clock.

A directory that several nodes change gains nothing. These ideas for it were not built:

| Idea | Reason |
| --- | --- |
| Read once for each system call | No request shows that the call is still the same. `open("tmp/x/", O_CREAT)` ends with EISDIR after a permission check, and a security module can end a rename after its lookups. An `fstat` would then get old times |
| A faster parser | Of the detector's 2.4% of the samples, `pread` has 2.2% and the number conversions 0.2% |
| Avoid the retry for a caller that still runs | The guess was that retries dominate. With callers not bound to the node's CPU there were fewer than 0.01 for each delivery |
| A timeout for the mode alone | A local creation invalidates the parent's mode, and every reply validates all attributes |

A prototype without these reads and without one for each write saved 145 of 1,064 µs of the node's CPU time
with 64 nodes on 32 CPUs, where pings and most other requests were gone too. So the remainder may matter more then.

## The second check

The filesystem still checks under its locks. The kernel's check precedes the operation, possibly by
a whole pause of the node, and it uses older attributes if a concurrent reply has overtaken its own
(`attr_version` in `fuse_change_attributes`). The second check yields to the first if the caller has
capabilities or procfs does not show its credentials. For such a caller, a call that races with a
`chmod` on another node can pass under the old mode. That is legal: the call is ordered before the `chmod` that it overlaps.
`DirectoryLimitsTest.CallThatOverlapsAChmodPassesUnderTheOldModeAsOnALocalFilesystem` blocks an `rmdir` after its checks, and revokes search
permission meanwhile. It succeeds on the local filesystem and on a mount. On ext4 a `chmod` of the direct parent waits for the call instead.

A CREATE can find a file that the kernel has not checked. If the node cannot decide the access, it
answers ESTALE, and the restarted call looks the file up.

## What the kernel forces

- `setattr_prepare` (`fs/attr.c`) compares the caller with the owner that the kernel last saw, and
  `fuse_do_setattr` does not refresh it. After a `chown` on another mount, the new owner's `fchmod`,
  `fchown` and `futimens` on an already open descriptor fail with EPERM until any `stat` or lookup.
- `chdir` no longer sends ACCESS, so the node cannot tell working directories from idle ones. It never
  invalidates a directory to save memory. Without `FUSE_NOTIFY_PRUNE` it remounts instead, which
  drops exactly the unused dentries.
