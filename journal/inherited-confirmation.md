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

## What remains

Each GETATTR of a directory can be a whole call: `fstat` of a descriptor that the node never saw opened, as with `O_PATH`. Its request equals that of a permission check.
The same holds for the GETXATTR of an ACL. So they all ping, and three of them are inside the kernel's locks.

| Pings for a delivery (`CountBudgetTest`) | Before | After |
| --- | --- | --- |
| Top-level directory | 14 | 10 |
| Maildir of mode 0700 | 23 | 19 |

The three frozen-clock tests of `StoppedMachineTest` pass. The caller's kernel stack can prove that those three checks follow a path walk; [serial-section.md](serial-section.md) has that experiment.
