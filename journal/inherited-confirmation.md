# Which pings `stoppable` needs

## Problem

With `stoppable`, each request pinged the block server: 14 for a delivery once directory entries were cached. Six of those were inside the kernel's locks, at about 270 µs each on idle virtual CPUs.

## The first plan proves nothing

The plan was to skip the ping of a request after which a confirmed one of the same call *must follow*. No request qualifies. The kernel can end a call after any LOOKUP (`O_PATH`, EEXIST,
EISDIR) and after any GETATTR (`fstat`, `access`, `chdir`, EACCES).

## A confirmed request that must precede

One confirmation for each *call* suffices. If the block server has accepted the session at some time after the call's start, no lock of it had been reassigned by then. Whatever the session later reads under a lock
was therefore current at some moment of the call. That is the argument for a ping before a query, in which the machine can also stop between the ping and the read. A later session was admitted later still.

| Request | Earlier confirmation in the same call | Source, in Linux 6.1 and 6.12 |
| --- | --- | --- |
| LOOKUP | The parent's GETATTR | `link_path_walk` calls `may_lookup` for every component, the last included. `fuse_permission` refreshes expired attributes under `default_permissions` |
| OPEN, OPENDIR | The inode's GETATTR | `do_open` calls `may_open` before `vfs_open` |
| The creator's first GETATTR after CREATE | The journal write | The same `may_open`; see [early-create-reply.md](early-create-reply.md) |

The kernel would skip that GETATTR only if it had cached attributes, which no reply permits.

| Pings for a delivery (`CountBudgetTest`) | Before | After |
| --- | --- | --- |
| Top-level directory | 14 | 10 |
| Maildir of mode 0700 | 23 | 19 |

The three frozen-clock tests of `StoppedMachineTest` pass.

## Checks that follow the walk

Each GETATTR of a directory can be a whole call: `fstat` of a descriptor that the node never saw opened, as with `O_PATH`. Its request equals that of a permission check.
The same holds for the GETXATTR of an ACL. So they all pinged, and three or six of them inside the kernel's locks. `ConfirmationSelector` now asks procfs:

| Request | Proof that the call has had a confirmation |
| --- | --- |
| GETATTR | The stack has `fuse_permission`, `inode_permission`, and then `lookup_open`, `vfs_rename`, `vfs_link`, `vfs_unlink`, `vfs_mkdir` or `vfs_rmdir`. The system calls reach those only after `link_path_walk` has checked the same directory |
| GETXATTR of a directory's access ACL | It is a permission check, and `fuse_permission` sends GETATTR first |

A name that is missing or inlined only costs the ping. [The first prototype](serial-section.md#tried-and-not-kept) was rejected for 75 µs of CPU time for each check. That was three opens and four reads.
One read through an open descriptor suffices, because the thread cannot leave its call, and a truncated stack proves nothing. The thread's previous requests select the candidates, so a walk's checks read no stack.

| Pings for a delivery | Before | After | Inside the kernel's locks |
| --- | --- | --- | --- |
| Top-level directory | 10 | 7 | 3; 0 |
| The same, of another owner | 19 | 7 | 6; 0 |
| Maildir of mode 0700 | 19 | 16 | 3; 0 |

Two nodes with one mount and 8 threads each made 990 and 1,080 deliveries a second instead of 908 and 975, on a machine with a load average of 120.

## What remains

Each component of a walk pings, since nothing cheap shows that a GETATTR is not the first of its call.

| Idea | Why it proves nothing |
| --- | --- |
| The previous request was for the parent, and the registers are equal | A loop can pass one buffer with another path, relative to a working directory |
| Skip the ping if a rename or create must follow | The walk can leave through `..`, a symbolic link or a submount, and the call then succeeds without a further request |
| A `perf_event_open` counter of the thread's `raw_syscalls:sys_enter`, which numbers its calls | It would leave one ping for each call. But any BPF program on that tracepoint that returns 0 stops the counter silently (`perf_trace_run_bpf_submit`), and a stopped counter reads as "the same call". Not built |
