# A path led to another directory after a move

## Found by

An independent tester of the FUSE adapter.

## Symptom

One node moved `box/new` to `archive/N`. After that call had returned, another node's
`unlink(archive/N/index)` deleted `box/new/index`, in 23 of 58 moves. Deliveries into the directory got
ESTALE.

## Cause

A mount follows a move by a rename of its own, whose lookups the node answers. A cached entry answered one of
them instead, so the kernel moved the dentry of the directory that had taken the old name.

## Fix

Every entry and every attribute reply has timeout 0. The entry cache, the entry and attribute locks, the guard
against walks after a lost lease, and the restart of renames of cached entries are deleted. `directory_cache`
in `disable` is accepted and ignored.

## Test

`BusyDirectoryTest.PathsLeadToTheExchangedDirectoriesDuringDeliveries` saw the other directory's inode number
without the fix. `BusyDirectoryTest` replaces `EntryCacheTest`: it keeps the checks of results, and requires
that no path resolves under `RESOLVE_CACHED`. Three tests of the cache's timeouts, and `EntryLockTest`, are
deleted.

The original cases, each by exchange and by rename: no wrong deletion in 122 moves, and no ESTALE in about
19,800 deliveries.

## Cost

Two or three FUSE requests for each component of every path. It was not measured separately.

## Failed attempts and wrong guesses

None.

## Independent check

The original cases passed 61 rotations and 11,365 deliveries. Six processes on three nodes renamed files, and
then directories, onto one name that three others claimed, through `..` and a symbolic link, with and without
pauses. None of about 54,000 renames failed. Unidentified callers showed `113-unrelated-directory-estale.md`.

`BusyDirectoryTest` keeps every check of a result that its `EntryCacheTest` counterpart had. The deleted tests
and the counter that `history.EachFaultType` no longer requires concerned only the cache.
`CrossedRenamesOfDirectoriesFinish` no longer made sure that both mounts knew all paths, and now does again.

## The second cache

Directories are cached again, by [another protocol](../directory-cache.md). `BusyDirectoryTest` now requires that its paths resolve without a LOOKUP.
