# 191: a repair got an older `nbdcopy` image accepted

**Found by** an independent tester, from a lead.

**Symptom.** An older copy made by `nbdcopy` was restored, and `fsck --repair` run on it. The block server then served it without `take-over`, and a confirmed message was missing.

**Cause.** Such a copy has no owner record. The repair gave the new record the wall time as its boot id, so that a volume with a restored superblock would start. That made any such image the latest state.

**Fix.** That step is removed. An image without an owner record keeps the lowest boot id until `take-over`.

**Test.** `RepairCommandTest.ImageWithoutAnOwnerRecordStillNeedsATakeover` failed without the fix. The tester's script passes.
`RestoresTheSuperblockOfAGrownVolume` erases the owner record too, and now runs `take-over`.

**Cost.** A volume whose owner record was erased needs `take-over` after its repair. The block server's refusal says so.

**Failed attempts and wrong guesses.** None.

**Independent check.** The script passes. A grown volume whose first sector was erased started after `--restore-superblock` without `take-over`. With its first MiB erased, it was refused until `take-over`, and then had its file.
