# The kernel caches directories

**Only the entries remain cached.** The attributes were removed for [bug 331](bugs/331-late-attribute-timeout.md), and are in `experiments/attribute_cache`. A delivery now takes the second row
of the first table in both clock modes. [Entry timeouts for callers](entry-timeouts.md) were built and taken out. The rest of this entry describes both parts as they were built.

## Problem

Since [bug 41](bugs/41-cached-entry-wrong-directory.md) every reply had timeout 0. Each component of a path then costs a GETATTR and a LOOKUP, and a
delivery walks three paths: 22 requests into a top-level directory, and 40 into `domain/user/Maildir`. A prototype with an incoherent cache
raised 64 nodes from 12,900 to 19,000 deliveries a second. [The first cache](directory-entries.md) had failed in three ways:

- A cached entry answered a lookup of the helper that follows a move, which then moved the wrong dentry (41).
- A timeout starts when its caller runs again, so the node cannot wait it out without knowing when that was.
- A LOOKUP's incomplete attributes reached `stat`, and a cached ACL outlived the lease ([58](bugs/58-directory-attributes-and-acls.md)).

## Result

Requests for one delivery by the owner (`CountBudgetTest`):

| Cached | Top-level directory | Maildir of mode 0700 | Pings with `stoppable` |
| --- | --- | --- | --- |
| Nothing | 22 | 40 | 17; 36 |
| Entries, as with `stoppable` | 19 | 28 | 14; 23 |
| Entries and attributes, as with a trusted lease | 16 | 16 | |

At a low rate, where renewals weigh most: 4 nodes with 2 mounts each, 80 deliveries a second on each mount, `continuous`, 15 s. The CPU times are the node's and its notifier's,
on a machine with a load average of 50 to 85; the runs with and without the cache were concurrent.

| For one delivery | Requests | CPU µs | Helpers; periods |
| --- | --- | --- | --- |
| One shared directory at depth 2, `disable = ['directory_cache']` | 28.1; 28.0 | 852; 835 | |
| With the cache | 16.2; 16.2 | 684; 683 | 0.02; 0.02 |
| 1,000 Maildirs with Zipf exponent 1, without it | 46.3 | 1,044 | |
| With the cache | 30.9 | 882 | 0.07; 0.07 |

## Entries

**Only a helper thread gets a timeout**, so the node knows when it has started. Other replies have timeout 0, which can only shorten it.

A mock FUSE server decided that, on Linux 6.1, 6.12 and 6.18. A caller was starved between the reply and its wakeup, the server revoked the timeout, and then the directory changed:

| Timeout given in | Revocation | Next call |
| --- | --- | --- |
| Any LOOKUP, for the entry | Waiting for the timeout, or `FUSE_EXPIRE_ONLY` | **Stale** |
| The same | `FUSE_NOTIFY_INVAL_ENTRY` | Right, but it waits for the parent's lock and detaches mounts |
| The same | `FUSE_NOTIFY_INC_EPOCH` | Right, but it detaches mounts, and gives EINVAL on 6.1 and 6.12 |
| Any GETATTR, for the mode | Waiting | **Stale** |
| Any GETATTR, or a cached ACL | `FUSE_NOTIFY_INVAL_INODE` | Right |
| The LOOKUP of a new inode, for the mode | The same | **Stale**: the notification gets ENOENT |
| **Only a helper thread's LOOKUP** | Waiting for its call, and then for the timeout | Right, whichever thread is starved |

Under repeated starvation, timeouts for any caller gave 55,940 stale results in 2.3 million calls. Those for a helper thread alone gave none in 1.0 million calls and 2,710 changes.

### Which lock

| Option | Verdict |
| --- | --- |
| A cache lock for each directory, which a rename or `rmdir` takes first | The plan. It protects the entry, but not the kernel's ancestry check: a cached source sends no LOOKUP, so a moved directory between it and the other parent gives a wrong EINVAL or ENOTEMPTY. A move would need the locks of all ancestors |
| **The inode lock, which `MoveWatcher` holds for every known directory anyway** | Chosen. No message, no new lock and no change in any transaction. The mount hears of *every* move that concerns it before the commit, so it also ends the timeouts of that directory's ancestors and descendants |

The first cache had rejected the inode lock, because `utimes` would wait for every kernel. That is still so, but only for a cached directory or one with
known children (since [bug 520](bugs/520-einval-behind-a-queued-rename.md), any directory below a cached one), and for one helper thread instead of a timeout. The changer holds its parents' locks meanwhile, so ending a timeout must need no lock.

No timeout is granted while a watch lacks its guard or a dentry is to be checked. So every cached entry is right whenever the move helper runs, which excludes 41.
After a move that the mount has had to follow, that lasts up to a second.

### Ending a timeout

| Option | Verdict |
| --- | --- |
| Wait | 2 s for each change. It remains the fallback if no path leads to the mount |
| `FUSE_EXPIRE_ONLY` | Waits for the parent's `i_rwsem`, which the changing call itself may hold |
| `statx` that gets ESTALE, and so repeats its LOOKUP | Works, but its walk needs permission checks, whose cluster locks the changer may hold |
| **`open_by_handle_at`** | Chosen. `fuse_get_dentry` sets the timeout to 0 as a side effect, in Linux 6.1 and 6.12 by their source and on 7.3 by test. It was found while fixing [bug 30](bugs/30-getcwd-after-move.md#the-helpers-walk). It is undocumented, so CI checks it on each kernel |

The same side effect means that the helper that grants must walk through cached directories and cannot open them by ID.

### No timeout depends on the lease

The plan was to end each timeout before the lease. That cannot be done: a node that is paused between its check of the clock and its reply starts
a full timeout when it resumes. But the kernel checks the parent's permissions before it uses an entry. That GETATTR confirms the admission, and after
the loss of a session it waits until all timeouts have ended. A restarted process finds the directories in its `NodeRecord`s. So a timeout can last 2 s with any lease and any
clock, and an abandonment waits for nothing.

### Renewal

There is none. 12 lookups in 250 ms start a helper, and 3 suffice just after an expiry. An idle mount has no timer and no request. At most eight helpers start in a second.

### A caller can end a new timeout

A caller applies its reply, with timeout 0, only when it runs again. On a saturated CPU the new helper thread regularly overtook the very caller whose lookup had started it. That caller then ended the timeout,
and three lookups later the next helper started, up to the limit of eight a second for each mount. Idle CPUs hid this, and so did `CountBudgetTest`.

The helper's lookup now waits until each thread that has a reply for that entry has sent another request, for at most 20 ms. That changes no rule of the protocol, only the time of the helper's reply.

Three nodes with 8 mounts and their generator shared one CPU of a loaded machine, and the variants ran at the same time on different CPUs. Each cell has two runs, for each message, with the verification.

| | Helpers before | After | FUSE requests before | After |
| --- | --- | --- | --- | --- |
| Deliveries into one directory | 0.58; 0.38 | 0.04; 0.04 | 36.6; 35.4 | 31.9; 31.9 |
| One consumed directory | 1.09; 0.97 | 0.08; 0.08 | 60.2; 60.0 | 51.1; 51.1 |
| 300 Maildirs with consumers | 1.50; 1.36 | 0.12; 0.11 | 119.9; 120.1 | 112.4; 106.1 |

A faster mount gains less, because its limit of helpers is spread over more messages. 48 unbound nodes had started 0.63 for each consumed message.
The rates of these runs depend on what else ran on their CPUs: 150 and 144 against 239 and 247 in the second row, and overlapping ranges in the others.

The first guess was a race within one round of requests. Delaying the helper's reply by one poll or by 300 µs left 0.95 and 0.71 helpers of 1.07, and starting it 1 ms late 0.58.
No test covers this, because the order of the threads is the scheduler's choice.

## Attributes

`FUSE_NOTIFY_INVAL_INODE` never blocks, and makes the kernel discard the replies to all earlier requests. So attributes need no helper: during a *period*, in which
the node holds the inode and the root page shared, any GETATTR gets a timeout. The first request for either lock ends the period with one write to the device.
The notifier process, which already drops the pages of a paused node, invalidates once more before the trusted lease ends. That covers a timeout that started late, unless the notifier is frozen too ([331](bugs/331-late-attribute-timeout.md)).
A period starts after 16 GETATTRs with one ctime and no LOOKUP.

- **ACLs are never cached**, because they have no timeout. They were at first, during a period ([330](bugs/330-frozen-node-keeps-acl.md)). The invalidation before each reply
  with an ACL also ends the attributes' timeout, so a caller whose permission check needs the ACL gains only the cached entries.
- **A `stat` can read the kernel's inode after it has found the cache valid**, and after a LOOKUP has overwritten it. Replies without times and link count
  therefore carry the last cached ones.
- **A period needs the root page, which no permission check fetches.** At first the helper's lookups did that by accident. Once lookups could go straight to their bucket,
  an ancestor that another node had changed stayed uncached for good. The node now fetches the times after 24 such checks without a lookup of a file in between, at most every 2 s.
- **`tmp/` and `new/` stay uncached.** A local create or rename invalidates all attributes of its parents, and a permission check cannot be cached without `stat`.

## What the missing requests had been doing

| Mechanism | Relied on | Now |
| --- | --- | --- |
| `RenameGuard`: two adjacent lookups are a source and a target | A GETATTR before every other lookup | In a directory with a recent period, it reads the caller's stack before it deviates. It restarts the call if the two names are equal |
| `RenameGuard`: the source vanished before the target appeared | The source's LOOKUP | A rename is restarted if a revoked entry has its source's name, was valid after the thread's previous request, and has a new ctime. Without that last test, another node's first lookup of a new directory made a delivery inspect its call in 2 of 12 runs |
| The nodes that a RENAME or RMDIR has looked up | The thread's last lookups being of this call | They are ignored if another node of that name has had a timeout |
| Deferred lookup errors | The next GETATTR | They end the period, and prevent a new one |
| `WalkBarrier` | A GETATTR of the parent | The first rename with a mount below it excludes both parents for good, and waits 2 s if they were cached, which is the barrier's own limit |

## The test for a permission check

It still reads procfs six times for a delivery into directories that several nodes change, which was 4.3% of the node's samples: 2.5% in `proc_pid_syscall`, half of that formatting, and the rest in `pread`.
The cache removes only the checks of their ancestors. [The earlier ideas](kernel-permissions.md#reading-procfs-less-often) and these were rejected by reading the kernel:

| Idea | Reason |
| --- | --- |
| Give the first check of a call a timeout | Another thread's `stat` would read its incomplete times |
| Invalidate only the atime, by a READDIR, so that `stat` asks and a check does not | Each create and rename needs a new reply, which validates the atime until that READDIR |
| Infer a rename's last check from the one before | It saves one read of six, and a security module can end the call between them |
| A BPF program on `fuse_getattr` that marks the threads in `stat` | It would make the test free and exact, but needs BTF, libbpf and a kernel function's name. Not built |

## Tests

`BusyDirectoryTest` and the races of bugs 16, 55, 64, 97 and 104 now start from a path that `RESOLVE_CACHED` resolves. The history checker found no violation in either clock mode,
with 8 faults each and with entries being revoked. The simulator caches in a model of the kernel. Each of these removals makes a test fail:

| Removed | Fails |
| --- | --- |
| The revocation of entries; the end of a period | 5 and 9 of 40 seeds; the history of `DirectoryCacheTest` |
| The wait after a rejoin; after a restart | `ShortLeaseDirectoryCacheTest`. The history passed without them: with the default lease, entries expire before the rejoin |
| The notifier's invalidation, by stopping that process | The scenario of `LateTimeoutTest` |
| The retained fields | `LookupKeepsTheCachedFieldsInTheKernelsInode`. `StatIsStableDuringLookups` passed without them |
| Each of the first three rows of the previous table | `LookupAfterThatOfARemovedFileFindsItsName`, `RenameOfACachedSourceSeesNoTargetThatAppearedAfterItsRemoval`, `DescriptorFollowsTheRenameOfACachedSource` |

`PausedNodeFollowsNoEntryPastItsLease` had required ENOENT from calls that started *before* the rename, which only held because their walks waited for the paused node.
It now requires that of the same calls when they start afterwards.

## What remains

- A rename of a cached source onto a known directory is not restarted, because that would detach mounts.
- The helper holds a descriptor of the mount for a fraction of a millisecond, in which `umount` gives EBUSY. That is 20 ms longer if a call has just ended with the lookup of a busy directory.
