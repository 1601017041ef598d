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

Still open: when nine threads on three mounts create, rename and remove directories with three names, 4 of about
290,000 calls gave ESTALE (`KernelDirectoryStateTest.RacingChangesOfFewDirectoryNamesGiveNoStaleError`). The cause
is unknown. In the one logged case the node had sent a single ESTALE for two failed calls.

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
