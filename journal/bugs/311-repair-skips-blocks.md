# 311: the repair of a journal's header lost returned writes

**Found by** [crashes with damage](../checks/storage-and-tools.md). A raw device lost power under load, the headers of two journals were erased, and `fsck --repair` found every record.
It reported no loss, and three files then gave EIO. The code is as old as the repair. Releases without checksums would return the block's earlier content.

**Cause.** A damaged journal may lack the record of a later overwrite, so the repair skipped each block whose inode was at home in the record's version or a later one.
That is the rule of a live replay. After a power loss it is wrong: the inode's write can survive without the block's.

| Option | Verdict |
| --- | --- |
| Write every block if no record is known to be lost | Without the header, the loss of the last records is unknown. It would undo their overwrites |
| Compare with the version of the inode's last image | A rename or `chmod` on another node raises the version, and the block is lost again |
| Compare each block with its checksum | It needs the extent tree before the replay, and older files have none |
| **Compare `data_change_count`** | Chosen. A block is dropped only if the inode at home has a later change of its data than the inode's last image, or than the block's own record if a later record is lost |

**Tests.** `JournalRepairTest.CorruptJournalHeaderLosesNoBlockWhoseInodeIsAtHome` failed without the fix. `RepairTest.JournalWithoutHeaderAndLastRecordsUndoesNoOverwrite` fails with the first option.
