# 22: freeing was not resumed

## Found by
Independent testers of the core and of the block layer.

## Symptom
After a truncation and a fence or a crash, the empty file kept 1,538 MiB, others got ENOSPC, and fsck was clean. One failed read at a last close kept an unlinked file's space.

## Cause
Only a task of the session and a flag in the inode knew of an unfinished truncation. The task that frees an orphan gave up at its first error. So did the adoption of an absent node's ledger.

## Fix
The truncating transaction adds an entry to its orphan table, under the new feature bit 0x10. Whoever holds the ledger finishes it. Freeing and adoption are retried after a read error. fsck reports a truncating inode that has no entry, and a repair finishes every truncation.

## Test
`ReclamationTest.*`. Without the fix, 240 or 265 MB stayed in use after a power loss, a node's death or read errors, and fsck reported nothing. Both original cases pass, the first with a block server restart and with a node kill. `FsckTest.AllowsBlocksBeyondTheSizeDuringTruncation` accepted the leak; it now requires the entry.

## Cost
Older builds refuse a volume after its first truncation of more than 70 extents. Such a truncation needs an entry of the orphan table, as an unlink does.

## Failed attempts and wrong guesses
None.

## Independent check
All nodes were killed directly after a truncation of 2,500 extents, four times, three of them followed by `fsck --repair`. fsck was clean, the blocks returned, and the file read as zeros when it was extended. The loads of [21](21-torn-writes.md) leaked no block. The changed fsck test is stricter. The fix caused [109](109-truncation-needs-orphan-entry.md).
