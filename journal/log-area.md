# The log area: an intent log on a raw device

## Problem

A 20 TB array is a raw device, and a standby needs one. It had no room for the intent log, so each commit wrote every dirty block in place: 4.8 scattered writes for a delivery, which is all that the disk serves. [The time table](raw-device-time.md) has the measurements, and the comparison with the second design, paced write-back without a log.

[An earlier comparison](block-server-engine.md) had found no gain from a log on a device. The nodes were then three times as slow, and hid it.

## Where the log goes

New volumes are easy. The choice was decided by existing ones, which fill their device.

| Option | Verdict |
| --- | --- |
| Behind the last chunk | An existing volume has no room there, and `grow` would have to move a log that is in use |
| The 16 highest slots | One write of the superblock, and no feature bit. But 256 nodes become 240, and a volume of `mkfs --nodes 64` has no slot to spare |
| Free chunks, or a hidden file | A full volume has none. The check, the repair, discard and the allocator would all have to know them, and the block server would need a list of extents |
| Each node shortens its ring when it next opens a journal | Needs no stop. But the size of a ring would depend on its header, which a repair must then guess |
| **The end of every ring** | Chosen. A node uses about 1 MiB of its 32 at a time. 2 MiB of each of 256 rings make 512 MiB, and no address changes |

The superblock has no new field, because its copies have a fixed layout. With the feature bit, the slots divide the space before the region table equally, and the area is what the rings leave over.

The migration is a step of `fsck --repair`, which has closed every journal by then. A closed journal does not depend on its ring's size. One write changes the geometry and marks the repair as pending, the copies follow, and a last write clears the mark. Nodes that stay mounted adopt the shorter rings when they rejoin. A ring keeps 4 MiB, so the largest atomic write stays the same for them.

The price is one stop of the servers, for the time of a check.

## What a standby needs

**The view record.** The plan was to read it through the log. A standby polls several times a second, and could not read hundreds of MiB for that while the owner overwrites them. Instead each commit writes a changed superblock or view record in place too, a few times a second. A counter of started and of ended writes decides that, because a reader can see a write, and flush, before its writer has set any flag.

**A short stop.** A clean stop used to write every dirty block home. That can outlast the second after which a standby fences, so each planned move would have powered a host off. Beside a standby, a stop now only commits, and the next owner replays.

**A short replay.** The first version bounded the log only in bytes. That was [bug 921](bugs/921-hosts-fence-each-other-during-a-slow-replay.md).

## What a file's log did not need

An operator can move a file away, copy it off a bad sector, or see that it is absent. None of that works for an area, and each became a case:

| Case | Answer |
| --- | --- |
| No log | A valid header of size 0. Zeros would look the same as an erased header |
| A log of another state | `--salvage-log` gives it up |
| A lost superblock, which locates the log | The repair finds a copy before it opens the log |
| The stamp and the header are both erased | Lost writes are assumed; [bug 923](bugs/923-interrupted-repair-forgets-an-erased-log.md) |
| A bad block | [Bugs 920](bugs/920-unwritable-log-block-stops-every-replay.md) [and 922](bugs/922-unreadable-log-block-stops-the-volume.md) |
| The previous release serves the device | It refuses a stamp that needs a log; [bug 924](bugs/924-detached-log-undoes-writes-of-the-previous-release.md) |

An independent tester found those five bugs within 35 minutes. The tests with seeded delays and power losses had passed before, and found none: all five lie outside the path of a commit.

## Costs

- A thin device keeps the area allocated once the log has filled it. `ThinDeviceTest` failed for that reason: it had required that the pool's use fall from 52 MiB to below 24, and it now started at 66. It now requires the same fall of 29 MiB, from whatever the use is.
- At first a discard also synced the device and revoked the log's records, as for an image file. In an emulated guest with chunks of 256 KiB, space returned to the pool at 1.1 MiB a second instead of 2.3, and that test failed again on a starved host. A log area holds only a second of writes, and free space is discarded after ten, so it needs neither step.
- A failover at 10,000 deliveries a second stalled for 2.20 to 2.30 s in three runs. The earlier single figure, without a log, is 2.22 s.

On a device with 4 KiB sectors, the stamp shared a sector with the claim token. That was noted as a lead and left, and a tester then [lost a message with it](bugs/927-late-claim-reverts-the-stamp.md).

Image files keep `IMAGE.log`. Its sync does not wait for the image's allocations and checkpoints, as a sync of one file would. That was not measured again.
