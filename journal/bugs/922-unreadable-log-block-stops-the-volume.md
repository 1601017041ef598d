# 922: One unreadable block of the log area stopped the volume

Found by an independent tester of the new log area. It was never released for a device; an `IMAGE.log` had the same fault.

## Symptom

With one bad block 1 MiB after the log's last group, the standby exited after its takeover. `fsck`, `--salvage-log` and `mkfs --force` said "cannot read".

## Cause

Replay reads ahead in units of 2 MiB, and any failed read ended it.

## Fix

Unreadable blocks read as zeros, and the checksums and the parity then decide, as for any other damage. That holds only while all of them lie within one range of the size that the layout tolerates. Without that bound, a path that fails for a moment could hide the last group together with its parity, and it would pass for a torn write.

**That fix lost data,** as the same tester showed 15 minutes later. The last group was read twice: once to decide whether its parity was needed, and once by the scan. A block that failed only the second read made it pass for torn, and a returned rename vanished. The reader now keeps the last groups from their first read. I had reasoned about a block that is unreadable, and not about one that is so at times.

The tester also found two wrong messages, which are fixed too. `mkfs --force` refused a device that had shrunk under a log, and a repair did not name `--restore-superblock` for a zeroed first sector.

**Open lead:** with a lost stamp and a corrupt group together, `--salvage-log` gives up the whole log instead of one group.

## Test

`ImageStoreTest.UnreadableBlocksOfTheLogAtOneLocationCountAsDamage`, `LastGroupSurvivesABlockThatBecomesUnreadableDuringTheReplay`, and the tester's scripts.
