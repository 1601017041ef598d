# Past the kernel's rename mutex

## Problem

`lock_rename` takes the mount's `s_vfs_rename_mutex` and both parents' `i_rwsem` before the two
lookups, and keeps them until RENAME is answered, which is after the flush. With a flush of 10 ms,
16 threads on one mount delivered 89 to 91 files a second: one for each flush.

## Measurements

`bench/concurrent-renames N 16 --race-percent 2`: the `hot` layout, 1 ms flush, 16 threads on each
node, and 8 mounts of 2 threads for "mounts". Single runs of 10 s, every delivery verified. The
32-core machine had a load average of 95 to 145 from other work, so the rates show only an order,
and the CPU times include cold caches. The request counts do not depend on load.

| Method | FUSE requests | 1 node | 4 nodes | 8 nodes | Node CPU, µs | Caller CPU, µs |
| --- | --- | --- | --- | --- | --- | --- |
| Plain | 14.0 | 266/s | 786/s | 1,611/s | 495, 839, 978 | 319, 377, 411 |
| Mounts | 14.0 | 587/s | 4,365/s | 8,145/s | 384, 523, 572 | 340, 351, 314 |
| Ioctl | 16.0 | 560/s | 3,566/s | 6,116/s | 460, 503, 624 | 308, 287, 271 |
| Two-phase | 21.0 | 263/s | 2,302/s | 4,328/s | 774, 605, 805 | 475, 307, 393 |

With `FLUSH_LATENCY=10ms` the flush outweighs the load. One node; 16 threads with two flushes each
allow 800/s:

| Layout | Plain | Mounts | Ioctl | Two-phase |
| --- | --- | --- | --- | --- |
| `hot` | 89/s | 232/s | 422/s | 90/s |
| `spread`, 200 equal mailboxes | 91/s | 620/s | 658/s | 567/s |

We expected the two rows to agree. But a rename is invisible until it is durable, page by page, and
the `tmp/` of a lone node is one page, because only other nodes' contention splits it. Every lookup
in it waits for the latest rename's flush. The two-phase rename does that under the mutex, and gains
nothing.

A lookup or creation now waits only if a rename of its own name is in flight. The node keeps those names by
directory and hash, not by page, so that a split cannot lose them. Splitting on such waits was the other idea;
it would have cost 16 pages for each busy mailbox. One node, 16 threads, 1 ms flush, single runs:

| | Mounts | Ioctl | Two-phase |
| --- | --- | --- | --- |
| `--disable name_visibility` | 1,456/s | 765/s | 618/s |
| Default | 4,029/s | 3,682/s | 1,566/s |

Without the wait for the name itself (the planted bug `kShowUndurableName`), 3 of 722 simulator seeds fail.

## Decision

Several mount points cost least and change no semantics, so the manual recommends them first. The
ioctl is always served, and a program opts in by the library. The two-phase rename is the slowest
and has open hazards, so it is off.

## The ioctl

The node must learn both directories in a way that the caller cannot forge, and must not allow what
the kernel would refuse. The options were compared by reading the kernel; only the last was built.

| Option | Verdict |
| --- | --- |
| An inode number or node ID as the target | Names a directory that the caller cannot reach |
| Whole paths, walked by the node: 1 request | The node sees neither mounts inside the volume nor the caller's `chroot` |
| Descriptors of both directories | `ioctl` works on a read-only bind mount, which it would then change. Needs read permission too |
| Descriptor numbers, resolved in procfs | Needs the caller's `mountinfo` for each rename, and fails across PID namespaces |
| A control file in each directory, opened for writing (chosen) | The kernel has checked the walk and the mount. No procfs |

The control name has 256 bytes. FUSE passes it, no real file can have it, and other filesystems
refuse it, so the library needs neither `statfs` nor a cache. The kernel caches its dentry, which
leaves two OPENs, one IOCTL and two asynchronous RELEASEs in place of two LOOKUPs and a RENAME.
That dentry keeps pruning from dropping its directory, so the node limit falls back to entry
invalidation there.

A file can be a mount point, which `rename` refuses with EBUSY and a container may rely on. Trusting
the library's check would let a forged request replace a file under a read-only bind mount.
Refusing every name that the kernel has looked up would exclude consumers, which read and then
rename. A GETATTR by the same thread after the name's latest LOOKUP proves that no mount hid the
file. With 12,000 deliveries and renaming consumers, all 24,000 renames used the ioctl, and none
was asked to `stat`.

The library returns only ENOENT, EEXIST and EIO from the node. Any other failure has had no effect
and is repeated as the system call, so the order of the kernel's checks needs no imitation.

## The two-phase rename

The first RENAME only starts the operation, so waits for cluster locks leave the mutex too. Errors
are delivered by the second RENAME, like success.

| Hazard | State |
| --- | --- |
| A parent or ancestor moves between the phases | Closed: the restarted walk gets the old answers, from inodes that the node keeps referenced |
| An ancestor is renamed locally between the first walk and the first RENAME | Closed: such a call has one phase. The first version replayed the new name; `ResultIsTrueWhileAnAncestorMoves` found it at full size, and again in 2 of 4 runs while the check ran one scheduling step too early. Then 32 of 32 runs passed |
| Names with one component have no unlocked lookup | One phase |
| The call has had its ESTALE, or the thread ID is 0 | One phase |
| A killed thread leaves state for its ID | Removed within about 100 ms, and matched only with the same user. Not excluded within that time |
| Other observers see an undurable rename | Closed: they wait, as for any rename |
| A symbolic link in the path is removed, inside or outside the mount, or another thread calls `chdir` | **Open.** Each gave ENOENT when provoked during a 200 ms flush |
| The source's directory is removed locally after the second walk | **Open**, by the source: `may_delete` fails for a dead directory |

The open cases outside the mount cannot be closed. `do_renameat2` resolves both paths again from
the descriptors and the working directory, and a failure before the first component in the mount
reaches the caller without any request.

## Fault tests

`tandemfs-history run --faults 33 --nodes 4 --rate 250 --seed 5` found no violation with the library
in `LD_PRELOAD` (151,282 operations), nor with `--setting "enable = 'two_phase_rename'"` (148,365).
