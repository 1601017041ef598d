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

A caller outside the node's PID namespace always gets that ESTALE, because its restarts cannot be counted. If it
loses two races in one call, the call fails and changes nothing.

Open: an identified call that has been restarted already takes effect instead. Paths then lead to a new kernel
inode, and the dead one fails with ESTALE. No reply avoids both: success sets `S_DEAD`, and a second ESTALE reaches the
caller. This is known from the code. `KernelDirectoryStateTest.DirectoryStaysUsableIfARemovalRacesSeveralMoves` looks
for it, but did not meet it in eight runs. Nor did 769 calls of `rmdir` on a name that three other nodes were exchanging with empty directories.
No fix was tried.

## Test

`MovedDirectoryTest.DirectoryStaysUsableIfItsMoveRacesARemovalOfItsName` saw an empty listing in round 6
without the fix. The original case passed 289 rounds by rename and 288 by exchange.
`RestartedCallTest.DirectoryStaysUsableIfAnUnidentifiedRemovalRacesItsMove` saw ESTALE while callers outside the
namespace were never restarted.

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
