# 69: a failed flush failed all reads, and a failed discard fenced the node

## Found by

An independent tester of disk faults.

## Symptom

After one failed flush every read gave EIO, and the block server ran on, so systemd did not restart it. One failed
discard made its node rejoin.

## Cause

A failed sync is rightly permanent, since it may have lost any earlier write, but nothing ended the process. The client
treated a failed discard like a failed write.

## Fix

After a failed sync the server holds all replies and exits with the error. Callers wait, and the restart recovers as
from a power loss. A failed discard leaves the connection usable.

Two related changes came from reading the code. A failed discard may have deallocated a part of its range, so the cache
now drops the range. A server without direct I/O asks the kernel to drop the files' cached pages at its start, because a
failed sync leaves them clean but unwritten. No test covers the second.

With an intent log, an unwritable block failed every checkpoint, so the log filled. A checkpoint now logs up to 127 such
blocks again, and advances. `ImageStoreTest.UnwritableBlockStaysInTheLogAndFailsNoWrite` failed without that.

**Remainder:** a block that stays unwritable fails every commit in `group_sync` mode, and so stalls all nodes. A flush covers
the writes of all connections, and that mode has no second place for the block. See the attempt below.
Letting the flush succeed would lose data: a checkpoint would release the journal's only durable copy of the block. Failing it only for the block's writer would too,
because a page can move to another node before it is flushed, and a replay relies on one flush for all nodes' writes.

## Test

`DiskErrorTest.FailedFlushEndsTheServerAndCallsWaitForItsRestart` (the old server still ran after 60 s) and
`FailedDiscardFencesNoNode` fail without the fix. `ImageStoreTest.CacheAgreesWithTheDiskAfterAPartlyFailedDiscard` was
run only with it.

The original discard case passes. The flush case has no supervisor, so it still fails, with its reads waiting. In a copy
that restarts a failed server each second, as the systemd unit does, all 20 reads succeed.

## Cost

The block server needs a supervisor to resume by itself. `cluster up` has none.

## Failed attempts and wrong guesses

None.

## Independent check

Under a verified load of 25,793 operations, which had no error or mismatch, 6 flushes failed, 3 of them followed by a power loss. The server exited 1 each time, and calls resumed after its restart. Three periods with discard errors injected caused no rejoin.

**Second independent check.** The check of the unwritable block found bug 147.

**Latest rerun.** The unchanged script still fails in its flush case, which has no supervisor. With a restart after 1 s and the same 10 s limit, all 20 reads succeed.
The unwritable block is a real stall.

## An attempt at the remainder

A [prototype](../../experiments/cached_unwritable_blocks/changes.patch) keeps the unwritable block in the cache, and lets the flush succeed. The other node's deliveries then
completed. But after both nodes had unmounted and the server was killed, a `chmod` that had returned was lost. That is worse than the stall.
A fix needs a durable second place for the block, which the format of a raw device lacks.

## Verdict

The remainder is a stall that changes nothing, whereas the only alternative that was built lost a returned call. It is wider than on ext4, where one bad block need not stop unrelated calls.
An image file with an intent log avoids it. A raw device has no log, so there the array must remap the block.
`DiskErrorTest.CallsWaitWhileABlockIsUnwritableAndLoseNothing` replaces the expected failure. No call fails during the fault, all complete after it, and their results survive a kill of every process.

The stall is open again as [738](738-unwritable-storage-stalls-all-nodes.md).
