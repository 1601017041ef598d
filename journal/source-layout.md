# Source layout

`src/fs` and `src/fuse` were flat directories of about 120 files each. Their headers were acyclic,
but their modules (a header with its `.cc` files) were not: one cycle held 45 of the 62 modules of
`fs`, and another 28 of the 64 of `fuse`. No part could be read or changed alone, and nearly every
change touched the same few files.

Each now has a directory for each layer ([the tables](../docs/architecture.md#source-layout)).
`scripts/check-layers` checks the includes between directories, and passes the includes between
modules to `tsort`, which fails on a cycle. The second check is needed because moving the files
broke no cycle, and most of the cycle in `fuse` ended up inside the one directory `handlers`.

## `src/fs`

After the move, 46 modules formed one cycle. Nearly all of it ran through `Session`, which contained
objects of the upper layers and was an argument of the lowest.

`Session` is now the end of a chain of six base classes, one in each `context.h`. A function names
the first context that has what it needs. `LocalNode` is divided in the same way, over
`NodeContext`, and `SessionSupervisor` over `SessionRunner` and `SessionProvider`. A transaction
stores a `TransactionContext`, and `get_session<DirectoryContext>()` is a `static_cast`, so access to
state costs what it did.

| Back edge | Reason | Removed by |
| --- | --- | --- |
| `transaction` → `size_subscriber`, `directory_hints` | A nearly full orphan table; a retry from a lock queue | Virtual functions of the context |
| `transaction` → `rename_absorption` | A member of `Transaction` was defined there, which no include showed | `AbsorbableName` |
| `directory` → `prefetcher` | Every shared lookup asks `is_path_step` | Moving that table to `DirectoryHints`, to avoid a virtual call |
| `directory_listing` → `prefetcher`, the supervisor | Two notifications for each scan; the rejoin | Virtual functions; `SessionRunner` |
| `directory` ↔ splits, merges, `shared_period` | `Directory` both read pages and scheduled their changes | It only reads. `directory_writer` and `directory_times` are functions above those |
| `bucket_reader` → merges → `shared_period` → `bucket_reader` | Whether this node may merge | `merge_policy` |
| `discard_queue` ↔ `regions` | The queue also ran the discards | `Discarder` |
| `region_table` ↔ `regions` | `statfs` upgrades region pages | `volume_statistics` |
| `inode` ↔ `xattr_store` | Loading an inode loads its ACLs | `inode_loader` |
| `data_change` ↔ `page_cache`, `size_subscriber` | The struct `DataChange` | `data_change_state.h` |
| `rename` ↔ `rename_predictor` | `RenameRequest` | Passing the two directories |

Three `.cc` files of `directory` had no header of their own, which would have hidden their cycles
from the check. Each has one now. No new virtual call is on the path of an uncontended delivery.

One alternative was rejected without being built: a separate object for each layer's state, passed
beside the transaction. It needs no downcast, but adds an argument to nearly every coroutine, and
so to its frame. The cost of the chain is that a later context still reaches all earlier fields.

A script made the edits. The simulator's trace hashes are equal before and after them for seeds 1 to
60, and for seeds 1 to 6 with `--contended`.

## `src/fuse`

After the move, these back edges remained:

| Edge | Reason | Removed by |
| --- | --- | --- |
| `cache_invalidator`, `dentry_mover` → `mount` | `kMaxMountPointCount` | Moving it to `nodes/mount_root.h` |
| `connection_state` → `rename_channel` | The bit of a control node | Moving it to `protocol/kernel_protocol.h` |
| `kernel_permissions` → `conversions` → `credentials` | `convert_to_stat`; the second include was unused | Moving `conversions` to `protocol` |
| `notifier` → `connection_state` | The watchdog lists the nodes with pages | A callback |
| `expired_page_dropper` ↔ `page_notifications` | `drop_kernel_pages` | `protocol/notifications.h` |
| `session` ↔ `mount` | `FuseOptions` | `mount/options.h` |
| `request` ↔ `adapter`, and so every handler | Handlers reached their state through `FuseAdapter`, which also called them | The split below |

`FuseAdapter` had about 60 methods in four files. It is now a list of five members:

- `MountContext` holds what several families of requests use, and calls no handler.
- `request` starts handlers, and `entry_replies` counts the kernel's references to nodes.
- A family without state is a file of functions that exports only its libfuse callbacks: creates,
  removals, files, locks, space, extended attributes.
- A family with state is a class with that state private: `LookupHandler`, `GetattrHandler`,
  `DirectoryHandlers`, `RenameChannel`, and `MovedDirectories`, which the first two share.

libfuse gives a callback one pointer. `FuseAdapter` therefore derives from `MountContext`, and only
`adapter.cc` casts down. Two alternatives were rejected without being built. With every class as a
member of the context, each handler can reach every other again. With `get_context` declared in
`request.h` and defined in `adapter.cc`, the cycle stays and only the check no longer sees it.

The function bodies were moved by a script that changed only the way in which they name their state.
The context still has 14 public members. Most are the four coherence protocols and their helpers, so
it gets smaller only when those are merged.
