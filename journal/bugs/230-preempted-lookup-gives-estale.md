# A caller that was preempted after a lookup got ESTALE

## Found by

CI on an overloaded machine. `RacingChangesOfFewDirectoryNamesGiveNoStaleError` counted one ESTALE, and did not say of which call. It now does.
The bug is in 8ce94b6 too, and was a lead of [16](16-racing-moves-estale.md).

## Cause

The kernel attaches a directory's dentry in the caller's thread, some time after the node has replied. In that interval the helper thread could
move the same node by a lookup of another name, which only needs the old parent's `i_rwsem` shared. The caller's `d_splice_alias` then found that
dentry, and either moved it back, or failed with ESTALE because the rename mutex was taken (`__d_unalias`, `fs/dcache.c`, Linux 6.12).
`do_mkdirat` (`fs/namei.c`) does not restart after an error of its lookup. In one trace `rmdir` and `rename` failed too, for five seconds, each time
after a reply with one node, whose dentry had presumably been moved back.

## Finding it

| Program | Delayed replies | Failed runs of that test |
| --- | --- | --- |
| 8ce94b6 | None | 0 of 81 |
| Before the fix | None | 0 of 195 |
| Before the fix | 1 in 40, then 1 in 15 | 6 of 84 |
| With the fix | 1 in 15 | 0 of 184 |

A run has 3,840 calls, and the load average was 180 to 320 on 32 cores. Repetition found nothing, so a temporary change logged all requests, and wrote
some LOOKUP replies up to 100 ms late, as a preemption would make them take effect. For the last row, a thread with such a reply counted as runnable.
In five of the six runs, the only failures were of `mkdir`, and each one examined came directly after a delayed reply.
CI's failure left no trace, so its cause is inferred: its counters exclude a restart by `RenameGuard` and a deferred error.

## Fix

`DentryMover` records the latest directory that each thread was given by LOOKUP or MKDIR. Before the helper's lookup moves a node, it waits until
each of these threads has slept again or used 5 ms of CPU time, as `KernelPermissions` does after a SETATTR.

A move by rename needs no wait, because it takes the old parent's lock exclusively. Using only renames was rejected: they fail for a mount point.

## Test

`PreemptedCallerTest` keeps the caller off its CPU with a real-time thread, while another node moves the directory and a blocked rename holds the mutex.
`mkdir` gave ESTALE in 6 of 9 rounds on 8ce94b6, in 8 of 9 before the fix, and in none with it.

## Cost

One store into a hash table for each reply with a directory. A remote rename of a directory waits for a starved thread that has just looked it up,
as it already did for one that holds a kernel lock.

## A caller that sleeps for memory

The wait for the thread ends too early if it sleeps between the reply and `d_splice_alias`. In Linux 6.12 that interval has one allocation, of the inode in `fuse_iget`
(`fs/fuse/inode.c`), and `fuse_change_attributes` does not sleep for a directory. An invalidation fails with ENOENT until the inode exists, so the helper's lookup now
first waits until one succeeds. That needs no procfs.

No test can make exactly that allocation sleep. Instead, `PreemptedCallerTest` was run with the wait for the thread removed: the wait for the inode alone passed 9 of 9 rounds.

The waits are repeated at most three times, and the one for the inode ends after 10 s.

## Wrong guesses

The changes of that day were suspected first: the EBUSY of 55, shared file nodes and the new directory watch. The new test fails without them.
The two loads with low-priority threads in 16 had been taken as evidence against this cause.
One of 35 runs with the fix failed while the temporary change only estimated when its late reply was written. The last row waits for that write.
