# 820: calls took effect after `umount --force` had ended them

**Fixed. Found by** an independent tester.

An aborted rename ran after its node had rejoined, and replaced a newer file. An aborted put stored the bytes that its caller had written to the buffer afterwards. An aborted get wrote to its buffer.

**Cause.** The end of a connection stopped no handler, and the node finished them as it does after SIGTERM.

**Fix.** Each run of a change's body first polls the FUSE device (`check_connection`). The last run holds all its locks, so whoever looks after the abort waits for the commit or the fence.
A put's commit follows its last read of the caller's memory, so the same check covers it. No transfer to or from that memory starts after the abort.

**Rejected.** Cancelling the handlers when the device reports its end. A resumed node may process a grant first, and an operation must not be cancelled in a live session.

**What remains** is [bug 822](822-copy-after-forced-unmount.md).

**Cost.** One `poll` for each run of a change's body.

**Test.** `NodeStopTest.AbortedPutHasNoLaterEffect` and `AbortedGetDoesNotWriteToItsBuffer`. Their first versions passed without the fix, because the calling thread had exited.
