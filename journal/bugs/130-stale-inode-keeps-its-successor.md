# 130: after a long pause, a node kept the space of a later file

**Found by** an independent tester.

**Symptom.** An inode was freed while a node that had cached it was paused. A later file with that number kept 131 MiB after its unlink.

**Cause.** Both generations keep one lock, and the kernel was asked to forget only the newer.

**Fix.** It is asked to forget all.

**Test.** `ReusedInodeNumberTest.InodeFreedDuringAPauseDoesNotKeepItsSuccessor` fails without the fix. The original case passes, but already does with the fix of [23](23-open-file-of-an-absent-node.md) alone.

**Cost.** None.

**Independent check.** The original case passes. Nothing else was tried.

**Open.** A descriptor that gives ESTALE still keeps the successor until it is closed:
`RetainedSpaceTest.StaleDescriptorDoesNotKeepALaterFileWithItsInodeNumber` gave ENOSPC in 30 of 30 runs.
A reference at the lock server names no generation, so the node would have to read the inode before it answers that the file is open.

## An attempt at the remainder

Dropping an inode's references when a rejoined node finds it freed still gave ENOSPC in 6 of 6 runs, because the descriptor's size subscriber
also counts as an open file. [Ignoring subscribers too](../../experiments/stale_references/changes.patch) passed 2 of 2 runs, but was not kept. By reading, a live subscriber
that answers "not open" misses later size broadcasts, and a descriptor whose inode has not been loaded since keeps its reference.
Ignoring only the subscribers of freed generations is left to try.
