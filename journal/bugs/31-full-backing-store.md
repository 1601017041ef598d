# 31: the filesystem under the image fills

## Found by

An independent tester of the block server.

## Symptom

Readers hang along with writers. On btrfs, or on XFS after a reflink copy, they still hung after space was freed.

## Cause

There, a sync or a durable write can give ENOSPC, after which the server failed all requests for ever.

## Fix

That of [69](69-failed-flush-and-discard.md): the server exits, and the first restart that finds space resumes service.
Retrying the sync would be wrong, because the kernel reports a lost write only once.

A node now has the block server allocate its slot, and each block before its first use. Writers then get ENOSPC, every committed write has space, and readers continue.
With an intent log, the server still accepts short ranges without space, up to the 127 blocks that the log can keep indefinitely.

**Remainder:** an allocation reserves nothing on a copy-on-write filesystem or a thin device, and a sparse copy can turn used blocks into holes. All callers then wait for space,
as for the unwritable block of 69.
Readers wait because each lease depends on a write of the view record, and a fenced node's locks on a replay. A read without those could be stale.
A complete fix needs leases that are kept outside the volume, and was not built. See the attempt below for btrfs.

## Test

`FullImageFilesystemTest.WritersGetEnospcAndReadersContinue`, in both durability modes, replaces the expected failure in which a reader hung.

`DiskErrorTest.RestartsFailUntilAFlushHasSpaceAndCallsThenResume`; the old server still ran after 60 s. The original
script has no supervisor, so its callers wait until its manual restart, on XFS and btrfs. In a copy that restarts a
failed server each second, an outage of 8 s delayed a call by at most 9.8 s on either, with no error and no mismatch.
Its first btrfs run timed out in the set-up on a loaded machine, so the copy allows that 150 s instead of 60 s.

## Cost

A round trip for each reservation of metadata and each MiB of new data. The ring of a mounted node takes its whole space in the image. See also 69.

## Failed attempts and wrong guesses

The first version refused every allocation on a full filesystem, also for the deliveries that the intent log can hold, and so broke
`FullFilesystemTest.KilledServerRestartsAndServesFromItsLog`. That test is unchanged. The second accepted long ranges without space too, and their streamed writes made the node rejoin.

## Independent check

Only the exit and restart were tested, with failed flushes: see [69](69-failed-flush-and-discard.md). No filesystem was filled. The regression test restarts the server, whereas the expected failure that it replaced required the same process to resume.
That is not restored. After a failed sync the kernel may have dropped any write since the last one, and the cache may have evicted its copy, so only a replay of all journals, as at a restart, is correct.

A second check reran both original scripts with the allocation: callers resumed on a copy-on-write filesystem, and on tmpfs writers got ENOSPC, a reader continued and all 3,971 deliveries were intact.
It found bugs 181 and 182. With the fix of 181, ext4, XFS and tmpfs were filled, every file could be read and removed, and writes succeeded again within 21 s, the delay of a discard.

## An attempt at the remainder

The original script reports a hang because it does not restart the server, which exits as it should. With a restart after 1 s, as in the unit, an outage of 8 s
delayed a call by at most 10.4 s on XFS after a reflink copy and 9.0 s on btrfs, with no error and no mismatch. In one more btrfs run, on a62285d, the server did not start.
Its log was not kept, and ten further starts succeeded.

With copy-on-write off for the image and the log (`chattr +C` on their directory), the longest call on btrfs took 0.8 s, in one run. `mkfs` does not set that flag, because it also turns
off btrfs's checksums, and the node verifies no file data when it reads: a wait would be traded for undetected corruption. It does nothing for XFS or a thin device.

## Verdict

The remainder is a stall that changes nothing. It is not what ext4 does, which was not tested on full thin storage, and needs no write in order to read.
`DiskErrorTest.ReadersWaitWhileAFlushHasNoSpaceAndLoseNothing` replaces the expected failure: a reader waits for longer than a lease, and gets no error.
After space has returned and the server has restarted, it gets the right data, and the pending write completes.

The stall is open again as [738](738-unwritable-storage-stalls-all-nodes.md).
