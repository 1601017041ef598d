# 211: a hidden caller's `open` of a FIFO finds no reader

**Found by** an independent tester of the fixes of names and moves. It is a regression of the fix of [20](20-several-kernel-inodes.md).

**Symptom.** The node ran in its own PID namespace. A FIFO had a second name in a busy directory, and another node changed its times.
3% of the opens by the reader's own name gave ENXIO.

**Cause.** After any change of the inode, a lookup without a thread ID was taken for that of a rename's target, and got a new node ID.

**Fix.** The lookup shares the node ID if the inode has both names between two equal change times. A rename between them is then rightly a no-op.

**Test.** `SpecialFileTest.FifoKeepsItsReaderDuringRemoteTimeChangesWithoutThreadIds` failed without the fix. The original script passed twice.

**Cost.** Two further lookups on the volume in that case, and up to 64 while the inode keeps changing.

**Open.** If another node really removes or renames the other name, the `open` cannot be told from a rename's lookup: 2 of 24,643 opens gave ENXIO,
and none of 26,506 before the fix of 20. Sharing the ID there would let two racing renames both succeed. Undoing that fix would bring back an error that needs no race.

**Expected failure.** `KernelInodeTest.FifoKeepsItsReaderDuringRemoteRenamesWithoutThreadIds`, which showed it in 1 of 16 runs.

**Failed attempts and wrong guesses.** None.

## Closed by a refusal

What remained needed a caller outside the node's PID namespace. The node now [refuses those](../unidentified-callers.md), and
`UnidentifiedCallerTest` replaces the expected failures.
