# Racing directory renames gave ESTALE

## Found by

An independent tester who checked recorded histories.

## Symptom

Six nodes moved six directories into each other through `..`. About 5 calls in 3,300 failed with ESTALE.

## Cause

The kernel restarts a call only once, and two mechanisms could each use a restart.

- A rename through `..` waited for the helper thread while it held the rename mutex; see
  `64-move-deadlocks-mount.md`.
- After a restart for an outdated ancestor, `RenameGuard` could take the new attempt's target lookup for the
  repetition of a failed revalidation, and answered ESTALE again.

## Fix

A caller that holds a lock no longer waits. The guard forgets its restart at the thread's next different
lookup.

After that, nine threads that created, renamed and removed directories with three names still got ESTALE in 4 of
about 290,000 calls. See "Second fix".

## Test

`PrivilegedMoveTest.RacingMovesThroughTheParentGiveNoSpuriousError` saw ESTALE without the fix. The original
case had none in 16,718 calls without a fault, and none in 10,767 with block server restarts.

## Cost

None.

## Failed attempts and wrong guesses

The deadlock was taken for the only cause. With only that fixed, 3 of 11,835 calls still failed. A log of
every ESTALE then showed the guard as the sole source.

## Independent check

The original case had no ESTALE in 21,709 calls. Nine users on three nodes made random renames, exchanges,
creations and removals on a few names by absolute path: about 135,000 calls, 51,000 of them with daemons being
paused, gave only errors that a local disk has. The order of the results was not checked.

## Second fix

A load of the same kind gave 88 ESTALE in about 51,000 calls, and `history.EachFaultType` failed three times. A log of
the load's requests showed that the kernel had made each error after a successful reply. All 88 calls were renames
between equal last names.

A revalidation of a moved directory's second dentry gets the primary node, and fails. The guard took the fresh lookup
that follows for the second lookup of `rename(x, x)` (`57-miscounted-restart.md`), and repeated that node. Its dentry
has another parent, and `__d_unalias` returns ESTALE while any rename holds the mutex. This cause was never released.

A node is now repeated only if it still has the looked-up entry. That costs nothing.
`RestartedCallTest.RenameBetweenEqualNamesOfMovedDirectoriesGivesNoEstale` needs no race, and gave ESTALE without the
fix. With it, the load had no ESTALE in about 338,000 calls, and the original case none in 4,125.

The first guess was that a preempted thread processes a reply for the old name after the helper's move, and undoes
it. Nothing excludes that, but two loads with low-priority threads gave no ESTALE in about 250,000 calls. It does occur: see [230](230-preempted-lookup-gives-estale.md).

## Independent check of the later fixes

Six processes on three nodes raced renames of all kinds, `mkdir`, `rmdir`, `unlink` and truncating opens on a few names.
About 16,000 calls gave no ESTALE or EINTR. The order of the results was not checked.
