# Entry timeouts for callers were built and taken out

Only a helper thread gets the timeout of an entry, as in [the directory cache](directory-cache.md). The design below is in `experiments/caller_entry_timeouts`.

## Decision

- **Its correctness depended on too much.** A revocation had to prove that an arbitrary thread had started its timeout. That came to need `perf_event_open`, forced preemption of the caller,
  and function names in its kernel stack. The node's own helper proves it by returning from its call.
- **It stalled renames (bug 420).** An unprivileged caller ended a call with a lookup, and then read `/dev/urandom` without sleeping, so it was rarely sampled in user mode. Another node's rename of that directory
  took 2.4 s behind reads of 64 MiB, and 13 s behind reads of 512 MiB, against a bound of 3 s. The forced preemption was added for that case.
- **A caller without a CPU delayed other nodes' renames without a bound.** That had no remedy.
- **Its gain was never shown as a rate.** A consumed Maildir message took 87 requests instead of 102, and a delivery into one shared directory 31.1 instead of 31.4.

The rest of this entry describes the design as it was built.

## Problem

The directory cache gave timeouts only to a helper thread, which cost as much as 20 lookups. So it cached only directories with 12 lookups in 250 ms,
and at most eight helpers started in a second. A mailbox that gets one message is walked three times, and never qualified. With 64 nodes and callers that are not
bound to their CPUs, the helpers were 5.5% of a node's CPU time, because each concurrent reply with timeout 0 undid their work.

## Design

The helper existed so that the node knows when a timeout has started. A caller shows that too: a walk through a directory checks its permissions next, and
[since the attributes are uncached](bugs/331-late-attribute-timeout.md) that always sends GETATTR. So any lookup may get a timeout, and is *pending* until its thread's next GETATTR or LOOKUP.
A revocation waits for the pending lookups of its directories, and then ends the timeouts as before. The pending threads are in shared memory, so a restarted process waits for them too.

A call can end with the lookup, as an `O_PATH` open or a walk into a submount does. Only a revocation then inspects the thread:

| The thread | Has started the timeout if |
| --- | --- |
| Has exited | Always |
| Sleeps | Its stack has no frame of a FUSE lookup, or it waits for another reply |
| Runs, and never sleeps | A timer of `perf_event_open` has interrupted it in user mode. Or a helper has preempted it on its CPU, and its stack has no frame of a path walk. The first serves a real-time thread; the second one that stays in the kernel, which had stalled a rename for 13 s |
| Is runnable without a CPU | Its stack shows that, as above. Otherwise the change waits, as it would for a kernel lock of that thread |

No row depends on a duration. A thread that a security module hides gets no timeout. The first version took 50 updates of a running thread's CPU time for proof,
which a thread that spins on a kernel lock would also give.

- **A first lookup reads the name twice.** A directory without a node has no watch, so it could move between the read and the reply. The second read is under a temporary watch, and needs no message.
- **A young directory still needs 12 lookups.** A timeout costs the next rename, `rmdir` or `chmod` a helper thread, and `tar`, `rsync` and temporary directories have those within seconds.
- **The list of revoked entries has no size limit any more.** It had 256 slots, which one rejoin now exceeds. `RenameGuard` reads it from its end, and compares epochs instead of coarse times, so a thread's own `rmdir` does not make its next lookups read its stack.
- **After one wait for an expiry, the mount grants nothing for a minute.** `rm -r` through a covered mount would otherwise wait 2 s for each directory.

## Results

FUSE requests, on a machine with a load average above 100. The first two rows include the benchmark's verification.

| For one message | Helper | Callers |
| --- | --- | --- |
| One shared directory, 4 nodes with 8 mounts, 1,200 a second | 31.4, and 0.04 helper threads | 31.1, and none |
| 1,000 Maildirs with consumers, 4 nodes with 4 mounts, 600 a second | 101.9, and 0.17 helper threads | 86.6, and none |
| Dovecot LMTP: uniform; Zipf | 344; 302 | 322; 285 |
| Postfix, Zipf, with mailboxes that are partly under 5 s old | 62 | 58 |

## Wrong guesses

- LMTP was expected to lose a third of its requests. The helper had already cached most of its paths. Of 360 requests, 192 are GETATTR, 71 GETXATTR and only 29 LOOKUP.
- The first version read `/proc/TID/syscall` and `stack` in the event loop. Both wait for `exec_update_lock`, and on [older kernels](bugs/340-rename-waits-for-execve.md) `execve` holds that while it waits for FLUSH.
  That is safe only for a thread that is known to wait in another request. A helper thread reads them now.
- The first test of a preempted caller passed without the wait, because the move's helper corrected the dentry afterwards. It now covers the mount, and failed in 3 of 4 runs without the wait.

## Tests

The patch has `StableDirectoryTest`. The 294 cluster tests of directories, renames, mounts and restarts also ran once with every directory counted as old, and showed no difference but the earlier caching.
On emulated 6.1 and 6.12, the tests of bugs 16, 41 and 55 and those of an exited, a sleeping and a computing caller passed. That of bug 64 took 116 s on 6.1, and exceeded its 120 s on 6.12, where
the overloaded guest served 200 requests a second and never waited for a pending lookup. That of 104 passed on 6.1. It did not finish on 6.12 within ten minutes, nor that of 97 on either. `RestartedStableDirectoryTest` shows that the next process waits for a pending lookup, but no test keeps a caller off its CPU for a whole restart.
