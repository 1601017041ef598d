# Which exceptions remain, and why

> Not in the product. This describes the [unreleased rewrite](README.md).

Each exception of the manual was checked against one rule: fix it, make the call fail, or show the kernel source that
forces it. Functions are named as in Linux 6.12.

## Fixed

| Exception | Entry or change |
| --- | --- |
| ESTALE for an open file after an absence of 5 leases | Absent nodes |
| A partial shared unlock did not write mapped stores | File locks |
| `syncfs` had no effect, from Linux 6.18 | syncfs |
| A `chdir` during a move lost its path | Moved directories |
| A slow clock lowered ctime | Each change takes the later of the clock and the last ctime plus 1 ns |
| `chown(-1, -1)` kept set-ID bits | Its SETATTR is empty, so procfs identifies the call. A hidden caller still keeps them |
| `link` ignored `fs.protected_hardlinks` | The node reads it when it starts |

## Forced by the kernel

| Exception | Source |
| --- | --- |
| `syncfs` before 6.18, or without root | `fuse_sync_fs` returns 0 unless `fc->sync_fs` |
| The kernel's size, and offsets after appends | Kernel size |
| A late `getcwd`, and detached mounts | Moved directories |
| Stale pages behind a dirty one on a paused node | Page cache |
| Hidden callers and `chmod`; EPERM after a remote `chown` | Kernel permissions |
| ESTALE after two races | `retry_estale` restarts a call once; see the adapter |
| `flock` of a directory | `fuse_dir_operations` has no `flock` |
| A suspended machine's cached names and attributes | See below |

`fuse_time_to_jiffies` (`fs/fuse/dir.c`) turns each timeout into jiffies. `tick_do_update_jiffies64`
(`kernel/time/tick-sched.c`) advances them by `ktime_get`, and `__timekeeping_inject_sleeptime` (`timekeeping.c`) adds a
suspend to the wall and boot clocks but not to that one. `thaw_processes` (`kernel/power/process.c`) then wakes all tasks
in one loop, so the node cannot invalidate first. A suspend is therefore a frozen clock, and `docs/power-fencing.md` states
that assumption once. Only a timeout of 0 avoids it.

## Not forced by the kernel

| Exception | Why it stays |
| --- | --- |
| ESTALE when a lock server fails with the node, and the volume then fills or 65,536 files are unlinked | The call fails. Only the absent node knows its files, and an orphan table is finite |
| A node exits if it missed the restoration of its records | The calls fail. Otherwise every create needs a flush |
| `syncfs`, and `fsync` of a directory, omit other nodes' unseen changes | Each would need a flush on every node, and mail servers sync a directory for each message |
| ETXTBSY and EDEADLK end at one mount and one file | POSIX makes both errors optional. Each needs a round trip or a global table |
| Access times, the lag of `statfs`, and `st_nlink` 1 | As with `noatime` and large directories on ext4; each would put a shared write on the main path |
| A node detects a stale granted page only if it remembers a later version | It is a second check of an invariant, not a promise. A complete one reads the disk for each grant, which the value block exists to avoid. The simulator's model detects the effect of such a page |
