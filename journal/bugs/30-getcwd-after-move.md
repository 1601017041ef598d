# getcwd gave ENOENT after a move

## Found by

An independent audit of the documents.

## Symptom

While other threads looked up both names, `getcwd` gave ENOENT after one in eight moves by another node, often
for good.

## Cause

A failed revalidation of the old name unhashed the dentry. A lookup of the new name gave the directory a
second dentry, and whichever was moved last took the name.

## Fix

The revalidation no longer fails; see `59-mounts-detached.md`. Where it still does, the helper rehashes the
dentry after 50 ms and after 1 s. Of two dentries, the unused one is dropped. If both are in use the older
gets the name, the other gets only the right parent, and its subdirectories move to the older one.

`getcwd` sends no request, so it still gives the old path on a paused node
and while two mounts move directories
at once. A process that is in the younger of two used dentries gets ENOENT.

## Test

`PrivilegedMoveTest.MountAndWorkingDirectorySurviveLookupsOfBothNames` checks `getcwd` after each of 200
moves. Without the fix it failed at its check of the mount. The original case had the right path after each of
706 moves.

A later run of the original case failed: 2 of 648 moves gave ENOENT, and the right path 0.5 s later. On 55789ad,
42 runs with 30,941 moves did not repeat that. Its cause is not proven; `162-helper-undoes-local-move.md` is a candidate.

No fix is possible for a paused node: `getcwd` only reads the dentries (`fs/d_path.c`). The one notification that changes
its answer unhashes the dentry, which gives ENOENT for every directory that has not moved, and detaches mounts.

## Cost

See `59-mounts-detached.md`.

## Failed attempts and wrong guesses

None.

## Verdict on `getcwd`: a limit

In Linux 6.1 and 6.12 the system call (`fs/d_path.c`) gives ENOENT if `d_unlinked` is true, and otherwise the names of `prepend_path`. It calls no filesystem.

| Case | Test |
| --- | --- |
| The old path on a paused node | `DirectoryLimitsTest.WorkingDirectoryHasItsOldPathWhileTheNodeIsPaused` |
| ENOENT in a directory that was entered during its move | `DirectoryLimitsTest.DirectoryThatIsEnteredDuringItsMoveHasNoPathUntilItIsEnteredAgain` |
| A wrong path for a while after concurrent moves | `ReusedDirectoryNameTest.DescriptorsGetTheirPathsAfterConcurrentMovesOnTwoNodes` |

A wrong path after quick local moves by several threads was no limit. See [the helper's walk](#the-helpers-walk).

## Independent check

One node moved and exchanged six nested directories at random, while another created and renamed files in
them. After each of 1,668 rounds, the path of every descriptor and its `..` were right. They were also right
after 15 rounds of moves during a pause.

A later check found `180-concurrent-moves-lose-paths.md`. `getcwd` also kept giving a path for a directory that had been removed, in runs with pauses of its node.

## The offset after racing appends

This stays open (`RacingCallTest.OffsetAfterAnAppendIsTheEndOfItsRecord`), and nothing was built. `generic_write_checks` takes the
offset from the kernel's size before any request, so two kernels can both have chosen it when the nodes first hear of
the calls. `fuse_direct_io` then adds the reply's byte count, which may not exceed the request's, and the reply has no other
field. The second append can therefore only return a wrong offset or fail. No reply restarts a call, so the failure would reach
programs such as a shell's `>>`, which would lose their records.

## Verdicts for the offset and for EIO

The offset is a limit: `generic_write_checks` (`fs/read_write.c`) and `fuse_direct_io` (`fs/fuse/file.c`) decide it in Linux 6.1 and 6.12, as described above.
`CallLimitTest.RacingAppendsAreWholeAndAFileLockMakesTheirOffsetsRight` replaces the expected failure. EIO for another user's lost lock needed a caller that is now
[refused](../unidentified-callers.md). EIO after a killed holder's write-back needed a shared mapping, which no longer exists.

**`sendfile` on a paused node is a limit.** The kernel ends it at its own size: `filemap_splice_read` (mm/filemap.c, 6.12) compares the offset with `i_size_read` before it reads a page, and
`FIONREAD` in `do_vfs_ioctl` (fs/ioctl.c, 6.1 and 6.12) does likewise on every kernel. Only a running node can change that size.
`KernelPageLimitTest.KernelKeepsTheOldSizeUntilItsPausedNodeHasRejoined` replaces the expected failure.
The EIO after a killed holder's shared mapping ended with [those mappings](../no-shared-mappings.md).

## The helper's walk

The node table changes with the reply to a RENAME, and the kernel's dentries only when the caller runs again. A helper that walked to a parent in between
revalidated the old dentry and got the node that the table had for that name. The kernel then unhashed the dentry and detached the mounts below it.
Only the last component was protected against that ([185](185-local-exchange-detaches-mounts.md)).

| Design | Result |
| --- | --- |
| Open the parent with `open_by_handle_at`, which revalidates nothing | **Built.** It had been rejected because it needs `CAP_DAC_READ_SEARCH` in the initial user namespace. A node now refuses to start without that |
| Look up an absent name in each directory first, which waits for the rename's lock, and give EINTR if a rename is answered after that | Not built. The helper would wait for the lock of every ancestor, while another node's rename waits for the helper |
| Delay the check until local renames have paused | Not built. A delay proves nothing about a descheduled caller |

The helper still walks the ancestors for which the table has no hashed dentry, or the kernel none at all. Those are fresh lookups under the parent's lock, unless
another thread has looked the name up since. It then gets EINTR for any directory but the planned one.

**Test.** `PreemptedCallerTest.DirectoryKeepsItsPathAndMountsWhileItsExchangeIsNotYetApplied` keeps the exchanging thread off its CPU while another node renames a subdirectory.
On Linux 6.12 the old code lost the mount in 3 of 3 rounds, and one of them also sampled the path with "(deleted)".
`DescriptorsFollowRandomMovesByManyThreads` is an ordinary test now. It had passed 8 of 8 runs on 7.3 without the fix, so it proves little.

**Wrong guess.** The test was expected to fail on every kernel. On 7.3 the helper got the other node and then waited for the parent's lock, but the dentry kept its name and its mounts.
So CI runs the test in the guests too.
