# Mounts inside the volume were detached

## Found by

An independent tester of faults, and one of the FUSE adapter.

## Symptom

A mount below a directory vanished when another node renamed the directory in quick succession. A bind mount
on a file vanished once 4,096 other files had been used.

## Cause

`d_invalidate` detaches every mount below a dentry. The node caused it in five ways:

- The helper thread repeated its lookup after 50 ms, and got ENOENT if the directory had moved again.
- It followed an exchange by replacing one dentry with the other.
- It invalidated the old dentry to learn whether that was in use.
- Another thread's lookup of the old name got ENOENT.
- The eviction of files fell back to an entry invalidation.

## Fix

- The helper's lookups are answered from its plan, or with EINTR, which invalidates nothing.
- An exchange is followed by an exchange.
- Unused dentries are dropped by pruning or by a remount.
- The revalidation of the old name succeeds, and the GETATTR that the same call sends next gets the ENOENT.
  The node does that only if the caller's stack and registers prove that this request follows.

## Test

Without the fix, the three tests `PrivilegedMoveTest.MountAndWorkingDirectorySurvive*` lost the mount in
rounds 0, 3 and 8, and `NodeEvictionTest.KeepsABindMountOnAFile` read the covered file. They also pass on
Linux 6.1 and 6.12. The original cases pass, including 48 moves under lookups.

## Cost

A move during which the new name is looked up causes a remount, which drops the mount's unused dentries. A
failed lookup of one of the last 64 former names of directories reads procfs.

## Failed attempts and wrong guesses

The first version lost the mount or the working directory's path in 10 of 16 runs of the test with lookups, when
four runs shared four processors. The guess was a revalidation that had waited through two moves. Answering it with
the moved node changed nothing. A log then showed that the helper walked through a replaced second dentry to reach
its child, and so unhashed the first. It now refuses that, and 56 of 56 such runs passed.

Answering the next GETATTR with ESTALE would cover a replaced name, but would use up the only
restart of a call by absolute path.

## Independent check

The original cases pass. Mounts below six directories survived 1,668 rounds of random remote moves and
exchanges during deliveries. Two more ways to lose a mount are in `102-hidden-target-detaches-mounts.md` and
`114-rotation-detaches-mount.md`. The remount worsened `103-inotify-watch-lost.md`.

## Second fix: the old name has another directory

- **A lookup before the mount has followed.** If the caller's or the node's namespace has a mount below that name, the
  revalidation succeeds. The GETATTR that follows waits for the move, and restarts the call with ESTALE. That uses the
  only restart of an `open`, which can then fail in a second race, so nothing changes without such a mount.
  `ReusedDirectoryNameTest.MountSurvivesALookupDuringAnExchange` holds the helper back with a blocked `getdents`, and
  failed without the fix. Under one to four walking processes, 193 of 756 exchanges lost the mount before, and none of
  1,267 with the prototype, with no failed call.
- **Moves during a pause.** The helper replaced a dentry that stood in the way if it could not exchange it. It now gives
  that dentry a temporary name, for every component of the new path, which also replaces the exchanges that resolved cycles.
  `MountsSurviveRandomMovesOnAPausedNode` replaces the expected failure for nested directories that change places, and
  starts with that case. A first attempt moved the inner directory out instead, and still lost the mount in four of four
  runs. The second never moved anything, because the helper refused a name in a parent that the volume no longer had.
  The third passed three runs of 100 pauses; a fourth run found `162-helper-undoes-local-move.md`.

## What remains

`fuse_dentry_revalidate` keeps a dentry only if the reply has its node, or is EINTR or ENOMEM, which reach the caller.
So a lookup of the old name during the move still detaches the mounts in these cases:

- No GETATTR follows, as for `O_PATH`, or the directory is itself a mount point.
- The name has another inode, and the mount is only in a third namespace.
- The name has another inode, and the caller took the dentry just before the helper's exchange but sent its request after
  it. A LOOKUP does not name the dentry that it revalidates.

A walk through the new name during the move can see the covered directory.

An independent tester moved directories by plain renames on three nodes at once, and lost inner mounts in 7 of 7 rounds.

Known from the code: if a node's process dies between applying an exchange to its node table and the reply, `apply_rename` applies it again.
The volume still decides each lookup, but the next one can replace the dentry and detach its mounts.

## Verdict: a limit

In Linux 6.1 and 6.12, `lookup_fast`, `lookup_dcache`, `__lookup_slow` and `lookup_open` (`fs/namei.c`) call `d_invalidate` when a revalidation fails,
and that calls `detach_mounts` for every mount point below (`fs/dcache.c`). It applies to every filesystem with `d_revalidate`.
The node can keep the dentry only by answering that the old name still exists, which is a wrong answer unless a later request of the call corrects it.
A walk through the new name gets a new dentry if `d_splice_alias` cannot take its locks, and mounts belong to dentries.
The same holds for a local move whose mounts the node cannot see, or whose walkers outlast the 2 s of `WalkBarrier`.

The protections above stay, and no further case gets one. Refusing the move with EBUSY was not built: `mount` sends no request, so detection would
race with it, and a paused node could not answer. A bind mount of a directory of the volume is unaffected.

| Clause | Test of `DirectoryLimitsTest` | What it shows |
| --- | --- | --- |
| Detached | `LookupOfTheOldNameDuringAMoveDetachesTheMountsBelow` | The lookup's answer is right, and open files of the detached mount keep working |
| Missed | `WalkThroughTheNewNameDuringAMoveMissesTheMountsBelow` | The covered directory is visible until the move returns |
| Two exchanges | `SecondExchangeOnAPathGivesEstaleAndChangesNothing` | Legal: the failed `open` has created nothing, and its repetition succeeds |
| Stall after a pause | `WalkAfterARejoinWaitsForTheMissedMovesAndThenReachesTheMount` | Legal: the call only waits |

Each holds the helper thread back with a blocked `getdents`, so none depends on a race. No test covers the two cases of a local move.
