# Source layout

`src/fs` and `src/fuse` were flat directories of about 120 files each. Their headers were acyclic,
but their modules (a header with its `.cc` files) were not: one cycle held 45 of the 62 modules of
`fs`, and another 28 of the 64 of `fuse`. No part could be read or changed alone, and nearly every
change touched the same few files.

Each now has a directory for each layer ([the tables](../docs/architecture.md#source-layout)).
`scripts/check-layers` checks the includes between directories, and passes the includes between
modules to `tsort`, which fails on a cycle. The second check is needed because moving the files
broke no cycle, and most of the cycle in `fuse` ended up inside the one directory `handlers`.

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
