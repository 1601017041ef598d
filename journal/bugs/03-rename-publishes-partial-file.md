# A remote rename publishes a file without its returned write

## Found by

An independent audit of the documents, and an independent tester of recorded histories.

## Symptom

A node wrote to an open file and was paused. Another node renamed the file, and readers saw it
without the write. Any remote change of the inode discarded such writes.

After such a loss, `rename` on the writing node gave EIO even when another node had truncated and
rewritten the file (a part of bug 63).

## Cause

`write` returned from the node's memory. The mark that refused a rename after a lost write existed
only on that node, and only a truncation there removed it.

## Fix

Every change is [durable before it returns](01-block-kill-loses-returned-calls.md#fix). A fence
loses no write, so no write sets that mark.

## Test

`ReturnedCallTest.RemoteRenamePublishesTheWritesOfAnOpenFile` fails on real mounts without the fix,
for a pause and for a kill. So do `RemoteRenameDuringAFencePublishesTheWritesOfAnOpenFile` and
`RenameSucceedsAfterARemoteTruncationDuringAFence` in the simulator.

Both original scripts pass: 0 of 3 renames published a partial file. The script for the truncation
stops because it can no longer lose a write. A copy that continues after a successful `close`, with
the same check of `rename`, passes.

## Cost

That of [durable calls](01-block-kill-loses-returned-calls.md#cost).

## Failed attempts and wrong guesses

None.
