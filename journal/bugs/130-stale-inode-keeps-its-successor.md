# 130: after a long pause, a node kept the space of a later file

**Found by** an independent tester.

**Symptom.** An inode was freed while a node that had cached it was paused. A later file with that number kept 131 MiB after its unlink.

**Cause.** Both generations keep one lock, and the kernel was asked to forget only the newer.

**Fix.** It is asked to forget all.

**Test.** `ReusedInodeNumberTest.InodeFreedDuringAPauseDoesNotKeepItsSuccessor` fails without the fix. The original case passes, but already does with the fix of [23](23-open-file-of-an-absent-node.md) alone.

**Cost.** None.

**Independent check.** The original case passes. Nothing else was tried.

## A descriptor that gives ESTALE

Such a descriptor still kept the successor until it was closed. A reference at the lock server names no generation, and the descriptor's size
subscriber counted as an open file.

**Fix.** When a node that has rejoined finds an inode freed, it drops all references to it. Only a subscriber whose inode is still referenced counts as an
open file. Each rejoin reads the inode of every open file, so the program need not use its descriptor.

**Test.** `ReusedInodeNumberTest.StaleDescriptorDoesNotKeepTheSuccessor`, the former expected failure, gave ENOSPC on a62285d.

**Cost.** None.

**Failed attempts.** Dropping only the references gave ENOSPC in 6 of 6 runs. Ignoring all subscribers passed, but by reading a live one that answers
"not open" misses later size broadcasts.

**Limit,** by reading. The node does not see an `O_PATH` descriptor, so that keeps its reference until its next use or its close.

**Independent check.** On a62285d the successor kept its space, and with the fix it did not: after a pause, after a restart, with an unused descriptor,
and with a used `O_PATH` one. An open, unlinked successor stayed readable on a full volume and followed remote appends, also after the stale descriptor's close.
