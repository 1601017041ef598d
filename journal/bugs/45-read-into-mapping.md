# Data that is read into a shared mapping is lost

## Found by

An independent tester of faults.

## Symptom

`read` into a shared mapping, `msync` and `fsync` all succeeded, and the file kept its old content. It needs
no fault: another node uses the file, or a local process releases a lock on it.

## Cause

A direct read pins the pages of its buffer. The node's invalidation removes them from the file nevertheless,
because `invalidate_inode_pages2_range` (`mm/truncate.c`) ignores a page's reference count. The data then
arrives in pages that belong to no file.

## Fix

The node no longer sets `FUSE_DIRECT_IO_ALLOW_MMAP`, so `mmap` with `MAP_SHARED` fails with ENODEV, as on
Linux 6.1. **With `shared_mappings = "unsafe"` the bug is open.**

## Test

`PageCacheTest.SharedMappingsAreRefusedByDefault`; without the change, `mmap` succeeded.
`SharedMappingTest.DataThatIsReadIntoAMappingIsKept` is the expected failure. With shared mappings enabled,
the original script's first case still lost 71 of 738 rounds.

## Cost

Dovecot needs `mmap_disable = yes`, and SQLite a rollback journal. The kernel refuses read-only shared
mappings too, because one flag covers both kinds.

## Failed attempts and wrong guesses

No request tells the node of a pin, and the read can be from another filesystem. The best that a node could do is never
to drop a pinned page. A prototype tried that limit: it sent no invalidation at all, and opened each file with
`FOPEN_KEEP_CACHE`. While a read into the mapping was pending, the same node made one other call on the file:

| Call | Data | Invalidation by the kernel itself |
| --- | --- | --- |
| `flock` and unlock, as in the expected failure | Kept | None |
| A second `mmap` | Lost | `fuse_file_mmap`, for a file with `FOPEN_DIRECT_IO` |
| A write to other bytes of the page | Lost | `fuse_direct_io` |
| `ftruncate` to a larger size and back | Lost | `fuse_do_setattr`, whenever the size changes |

The node's count of invalidations was 0 in the last three. The first two of those need no request, so no daemon can
delay them. Only giving up `FOPEN_DIRECT_IO`, on which the coherence of `read` and `write` rests, would avoid them.

## Independent check

With its defaults, Dovecot failed SELECT and APPEND on Maildir, sdbox and mdbox, and `dovecot-lda` exited with
75. UIDs and flags were intact afterwards with `mmap_disable = yes`. SQLite accepted `PRAGMA journal_mode =
WAL`, and then failed each statement until the documented conversion. Its `mmap_size` did no harm. The refusal
[made `open` hang](98-open-hangs.md).

**Closed** by the [removal of shared mappings](../no-shared-mappings.md). `PageCacheTest.SharedMappingsAreRefused` replaces the tests above.
