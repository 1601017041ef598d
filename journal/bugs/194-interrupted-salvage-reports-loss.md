# 194: a repeated salvage reported a loss that had not happened

**Found by** an independent tester of the operator's tools, in 1 of 100 interrupted repairs.

**Symptom.** Only the log's header was damaged. After an interrupted `--salvage-log`, the next one said that the log's writes were lost, listed intact files as unverified, and made the root directory private.

**Cause.** The [fix of 90](90-interrupted-salvage.md) renames the log and leaves a stamp that requires one. Nothing recorded that every group had been applied.

**Fix.** If no group is lost, the salvage says so in the stamp, after it has synced the groups and before the rename. A later salvage trusts that stamp. Every other command still refuses the image.

**Test.** `ImageServerTest.RepeatedSalvageReportsALossOnlyIfTheInterruptedOneDid` failed without the fix. It interrupts before and after the rename, and checks that a real loss stays one. The tester's script passes.

**Cost.** None.

**Failed attempts and wrong guesses.** Erasing the stamp first was rejected by reading: the next run would not know the id of a log with a corrupt header, and would find no group in it.

**Independent check.** The script passes. A salvage was killed at each of 16 system calls around the rename and at its end, and repeated. With a damaged header, the root kept its mode every time.
With erased groups, it became private every time. All 32 volumes passed fsck and had every file.
