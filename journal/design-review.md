# Design review

## Problem and method

About 200 commits, written in parallel, took `src/` to 39,000 lines. This review looked for what such
growth leaves behind: logic written twice, files with two jobs, broken layering, dead code, missing
contracts, and a manual that contradicts itself.

Mechanical searches covered the whole tree: repeated runs of six lines, functions and constants that
are defined twice, declarations without a caller, includes between layers, and the links, paths and
identifiers in every Markdown file. Every page of `docs/` was read. Of the code, only the search results,
about 20 headers and the openings of some protocol files were read, so this is no audit of correctness.
No change alters behavior.

## Code

| Finding | Outcome |
| --- | --- |
| Three format constants had several definitions: the largest block count of a file, the version of a new page, and the bits of a bitmap word | Fixed: each is in `src/format` |
| mkfs, growth, the allocator and fsck each computed the chunk count of a region | Fixed: `count_region_chunks` |
| `fs/regions.cc`, 409 lines, held both the locked allocator and the lock-free reads of the region table | Fixed: `fs/region_table.cc` |
| `HandoffOptions` had come to hold switches for listings, large files and orphans | Fixed: `OptimizationOptions` |
| Everyday words in names: `hears_*`, `heard`, `note_*`, `earn_credit`, `victim` | Fixed in `src/`. Fault tests keep `victim`, the usual term for the target of a fault |
| Only tests called `EventLoop::wait_until_readable`, and no unit test covered `watch_input`, which the mount uses | Fixed: removed, and its tests use `watch_input` |
| The durability contract in `file_system.h` omitted `allocate_range` and write-behind | Fixed |
| `node_lock_messages.cc` and `directory_listing.h` did not say where their invariants are | Fixed |
| 70 pairs of similar runs, none identical. The 40 longest are lists of fields, constants, counters or includes | Left: they share no logic |
| `transaction.cc`, `node_manager.cc` and `shard_table.cc` have just over 400 lines | Left: each is one state machine, and a split would spread its private state over two files |
| `preload` includes a header of `fuse` | Left: it is the ioctl's wire format, and nothing is linked. No other include points upwards |
| Only tests and fuzzers call `BlockServer::serve_listener` | Left: it serves a simulated network, where the real server assigns connections to threads |
| `bench/posix.h` has a `File` beside `base/file_descriptor.h` | Left: the benchmark must report an error from `close`, with the path |
| `kNanosecondsPerSecond` is defined twice in `src/fuse` | Left: it cannot diverge |
| Running `cluster up` again with another `--enable`, `--disable` or `--polling` changes only the processes that it starts, whereas another `--lease` is refused | Left and documented: refusing would change a documented command |

## Documents

| Finding | Outcome |
| --- | --- |
| The deployment guide advised a rolling upgrade, which the new protocol version does not allow | Fixed |
| The changelog was one list in commit order, with upgrade steps scattered through it | Fixed: grouped, with those steps first |
| `format.md` listed feature bit 0x4 twice, and an fsck rate that predates the one in `repair-and-backup.md` | Fixed |
| The lock order in `architecture.md` omitted the ledger, space and region locks, and its layers omitted `preload` | Fixed |
| Only `mail-servers.md` said that an `O_EXCL` lock file is not exclusive across a fence | Fixed: `guarantees.md` lists it |
| `posix.md` claimed equality with ext4 without the exceptions on two other pages | Fixed |
| The exit codes of fsck and the fields of `status` each stood on two pages | Fixed: one page, and a link |
| `block-server-durability.md` called streamed writes "not built" | Fixed |
| The FIFO and hard link rules are each stated on more than one page | Left: one line each, where a reader would look |
| Links, anchors, paths and test names | None was broken |
