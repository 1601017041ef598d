# 88: after the loss of log writes, files hold other files' data

**Found by** an independent tester of the operator's tools.

**Symptom.** After `--salvage-log`, some files held another user's mail, and the output named none of them.

**Cause.** A skipped group can hold data whose inode is in a later group. Large writes bypass the log, so without it, blocks are overwritten whose release is lost.

**Fix.** A flipped bit is now corrected (bug 10). **A missing log or larger damage stays open.** File data has no checksum, and only the log recorded which blocks were reused, so the repair cannot
name the files. Its output and the manual say so.

**Test.** The `flip` case of the tester's script passes, and `missing` still fails. `LostImageStateTest.RepairWithoutTheLogNamesAFileWhoseBlocksWereReused` in `tests/known_bugs` shows it.

**Cost.** None.

**Failed attempts and wrong guesses.** Listing files from the unverified record headers of a damaged group was not tried. It would not help with a missing log.
