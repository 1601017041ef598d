# 31: the filesystem under the image fills (partly fixed)

## Found by

An independent tester of the block server.

## Symptom

Readers hang along with writers. On btrfs, or on XFS after a reflink copy, they still hung after space was freed.

## Cause

There, a sync or a durable write can give ENOSPC, after which the server failed all requests for ever.

## Fix

That of [69](69-failed-flush-and-discard.md): the server exits, and the first restart that finds space resumes service.
Retrying the sync would be wrong, because the kernel reports a lost write only once.

**Open:** while there is no space, readers still wait, because the coordinator must write to keep its lease. A reserve
of space, with ENOSPC for allocations while it is in use, would need changes in the protocol and the nodes. See the
attempt below. `FullImageFilesystemTest.ReadersContinue` is the expected failure.

## Test

`DiskErrorTest.RestartsFailUntilAFlushHasSpaceAndCallsThenResume`; the old server still ran after 60 s. The original
script has no supervisor, so its callers wait until its manual restart, on XFS and btrfs. In a copy that restarts a
failed server each second, an outage of 8 s delayed a call by at most 9.8 s on either, with no error and no mismatch.
Its first btrfs run timed out in the set-up on a loaded machine, so the copy allows that 150 s instead of 60 s.

## Cost

See 69.

## Failed attempts and wrong guesses

Nodes allocated each block under the image before using it, with a new command. On a full tmpfs, writers then got ENOSPC and
readers continued, in 30 of 30 runs. It is not released: deliveries that the intent log accepts today failed, which
`FullFilesystemTest.KilledServerRestartsAndServesFromItsLog` forbids, and the other tests had not all been run.

## Independent check

Only the exit and restart were tested, with failed flushes: see [69](69-failed-flush-and-discard.md). No filesystem was filled. The regression test restarts the server, whereas the expected failure that it replaced required the same process to resume.
