# A moved directory listed as empty

## Found by

An independent tester of the FUSE adapter.

## Symptom

A rename or `rmdir` raced another node's move of the directory at that name. The moved directory then listed
as empty on the first mount and refused creates.

## Cause

The node acted on the name. The kernel sets `S_DEAD` on the inode that it had looked up (`vfs_rename`,
`vfs_rmdir`). The node table also took the name from every earlier directory at that entry, after which their
parents were no longer checked.

## Fix

The transaction checks that the looked-up directory still has the name. If it has moved, the node answers
ESTALE without a change, and the kernel repeats the call. Only the dentries that the call looked up lose or
change their names in the node table.

A call that had been restarted already took effect instead, and the moved directory gave ESTALE until it was entered again.

## The second fix

Success sets `S_DEAD`, and the kernel passes a second ESTALE to the caller. So the transaction always checks the inode, and the second lost race
gives EBUSY and changes nothing. rename(2) and rmdir(2) list that error for a directory that is in use. A local disk would not give it here.
A thread whose previous call was restarted and then ended in a lookup can get it for one race, because the node does not see where that call ends.

Random loads never met the case: not eight runs of an expected failure, and not 769 calls of `rmdir` on a name that three nodes were exchanging.
Each move waits for the mount to follow, which needs the locks that the removal has just released. `RacedRemovalTest` instead queues two
blocked `getdents` calls for the lock of the rename's source, which the kernel takes between its lookups and RENAME, and commits an exchange
during each. On 8ce94b6 the rename succeeded, and `mkdirat` in the moved directory gave ESTALE in the first round.

[710](710-racing-removal-gives-ebusy.md) has since removed that EBUSY.

## Test

`MovedDirectoryTest.DirectoryStaysUsableIfItsMoveRacesARemovalOfItsName` saw an empty listing in round 6
without the fix. The original case passed 289 rounds by rename and 288 by exchange.

## Cost

One restart of a call that loses this race.

## Failed attempts and wrong guesses

Replacing the kernel inode alone repaired paths, but left descriptors of the directory with ESTALE.

## Independent check

The original case passed 304 rounds. Descriptors stayed usable in 1,701 races of one thread's `rmdir` with
moves and exchanges. The fix caused `113-unrelated-directory-estale.md`.

## Independent check of the later fixes

In the load of `16-racing-moves-estale.md`, about 2,000 `rmdir` calls raced moves without ESTALE.
It used no descriptors, and no caller outside the PID namespace.
