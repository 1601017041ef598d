# One call for a delivery

## Problem

A delivery by system calls takes about 20 FUSE requests and three commits. The kernel runs one mount's renames one at a time, and holds the directories' locks
meanwhile. The rename ioctl removed only that serial section. A program that can link a library needs one request, one lock and one flush.

## The transport

A restricted FUSE ioctl carries at most 16,383 bytes each way (`_IOC_SIZE`, `fuse_do_ioctl`). A body can have 25 MB, and a batch needs a result for each operation.

| Option | Verdict |
| --- | --- |
| The ioctl has the descriptions, and the bodies if all fit. The node copies other bodies with `process_vm_readv` | **Chosen.** Always one small request, which a restarted node can repeat because the caller still waits with its memory. One helper thread serves a whole batch |
| `write` on the control file | Not built. Its reply is one count, so a batch has no results. Linux 6.1 holds the inode's lock exclusively during each |
| Stage by `write`, then commit by ioctl | Not built. The staged bytes die with the node's process, and any user could fill the node's memory or spool |
| `/proc/PID/mem` | Not built. It uses `FOLL_FORCE`, so a get could write to a read-only mapping |

A copy can wait for a page fault on this very mount, or forever, so it runs on a helper thread. It has no timeout, since a late write would corrupt a call that has returned.
Leases bound the threads and 32 MiB of buffers. A caller that gets none within 10 s is declined, and uses the system calls.

## What proves a writable mount

| Option | Requests | Verdict |
| --- | --- | --- |
| An ioctl on the directory's descriptor | 1 | Not built. The request does not name the mount, so a read-only bind mount would not stop it. The node could fetch the descriptor, but asking for its flags sends STATFS before Linux 6.8 |
| Open the control file for each call | 4 | `tandemfs_put` |
| Keep it open | 1 | The channel. The kernel's write count keeps the mount writable |
| Cache control files inside `tandemfs_put` | 1 | Not built. Hidden descriptors would block `umount` |

The rename ioctl binds a control file to the thread that opened it, because it names a second directory by number. A batch has one directory, and its control file gives no more
than a descriptor of that directory. So the node keeps no state for a channel, and threads and restarts need no care.

## Checks without procfs

| Check | Before | Now |
| --- | --- | --- |
| Mount points | The rename ioctl read the mount table for each call | Only if the kernel has a node for the inode that loses its name, since a mount point pins its dentry. A rename between two directories still reads it, for EXDEV |
| `RLIMIT_FSIZE` | | The library checks it for each call, and the node once a second for each thread. `prlimit` would need `CAP_SYS_RESOURCE` |
| umask | | The library sends it, since a caller may choose any. It reads `/proc/thread-self/status`, because `umask` cannot read without writing |
| Capabilities | One read for user 0 | The same. Other users get none; the library repeats EACCES and EPERM by system calls |

That read of the umask took 45% of the caller's CPU time in a profile, about 15 µs. A channel now keeps the value of its opening for modes such as 0600, where an old umask can change only bits that the
owner could set anyway. Keeping it for all modes would ignore a later, stricter umask. `umask(previous_value)` changes nothing as long as the guess is right, but a wrong guess races with other threads.

## Large bodies

| Option | Verdict |
| --- | --- |
| Decline above 256 KiB | The temporary name shows in listings of the delivery directory |
| One transaction that claims all blocks and writes them first | Not built. A split of the bucket releases the claims, and a fragmented reservation cannot hold 25 MB |
| Move the extents of an orphan to a new inode | Not built. Tree nodes and journaled data belong to the orphan's lock |
| Write an orphan, and remove its entry in the transaction that names it | **Chosen.** No change of the format or of fsck |

The ledger starts no collector for such an orphan, and knows that only in memory. So a crash or fence frees it by the usual path, and the put starts again. A reference
would not do: a shortage of space waits for each referenced orphan that is not open, and so would wait for the put that waits for it.

## Exactly once

A restart record describes one change at a time, and a batch has up to 128 in flight. Each gets a record of its own from the same pool, so the resolution of journal outcomes
needed no change. The next process reports the committed ones, and the library sends the rest again. There is no operation that reads and removes at once: its reply could
be lost with the only copy of the file.

A put that waits for a contended name is absorbed like a rename, and then writes nothing at all.

## Tests

`PutTest` and `LibraryTest`; a fifth of the simulator's deliveries, a third of those staged; a fifth of the history checker's; `batch_fuzzer`.
The planted bug `kKeepStagedOrphan` failed 9 of 16 seeds.

## Counts

For each put of 4 KiB into one shared directory, with 2% racing, 8 threads on each of 16 nodes and a flush of 1 ms. The machine was overloaded, so the rates are no result.

| | Put | Delivery by system calls (`CountBudgetTest`, at the start of this work) |
| --- | --- | --- |
| FUSE requests | 1.00 | 22 |
| Commits | 1.05 | 3 |
| Sends in all processes | 3.5 | |
| CPU µs: all daemons; caller | 150; 35, and 25 without the read of the umask | |
| Deliveries a second, all verified | 36,000 to 40,000 | |

The block server wrote 21 kB to its disk for each put, which at 120,000 a second would be 2.5 GB/s.

On an idle machine, 64 nodes at 7ef2139 made 43,919 puts a second (median of three) with a p99 of 95 ms, against a target of 120,000. A put took 88 µs in its node, 20 in the lock servers, 79 in the block server
and 24 in the generator, and the CPUs were 70% idle. So the block server or its disk is the limit. It was [a lock convoy](cache-lock-convoy.md) in the server.
