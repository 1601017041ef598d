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

No fix that keeps shared mappings was built. No request tells the node of a pin, and the read can be from
another filesystem. Invalidation is FUSE's only means to revoke a mapped page, so a node that never
invalidates could not share the file with another node.

## Independent check

With its defaults, Dovecot failed SELECT and APPEND on Maildir, sdbox and mdbox, and `dovecot-lda` exited with
75. UIDs and flags were intact afterwards with `mmap_disable = yes`. SQLite accepted `PRAGMA journal_mode =
WAL`, and then failed each statement until the documented conversion. Its `mmap_size` did no harm. The refusal
[made `open` hang](98-open-hangs.md).
