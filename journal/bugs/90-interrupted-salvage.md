# 90: an interrupted salvage left a volume that mounted

**Found by** an independent tester of the operator's tools, in the fix of bug 49.

**Symptom.** Killed at one step, `--salvage-log` left an inconsistent volume that mounted. At another, its repetition was refused.

**Cause.** It erased the stamp before it renamed the log and before the repair marked the volume.

**Fix.** The stamp requires a log until the repair has finished.

**Test.** `ImageServerTest.InterruptedSalvageLeavesTheImageRefused` failed without the fix. The tester's script changes one byte, which is now corrected; a copy that changes two passes.

**Cost.** None.

**Failed attempts and wrong guesses.** None.
