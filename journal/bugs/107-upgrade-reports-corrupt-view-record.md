# 107: every upgrade reported a corrupt view record

**Found by** an independent tester of the fixes to replay and repair. No release has it.

**Symptom.** On an intact volume of f7b7a14, the lock servers logged "the view record was torn or corrupt", and `status` listed that recovery. The first mount after a clean stop took 2.1 s instead of 0.1 s. Nothing was lost.

**Cause.** The fix of bug 11 added a field to the view record, whose checksum covers the whole structure.

**Fix.** If that field is zero, the checksum of the earlier length is accepted too.

**Test.** `CompatibilityTest.CrashedVolumeOpensWholeAndStaysWritable` now reads the lock server's log, and failed for all four volumes without the fix. The tester's script passes.

**Cost.** None.

**Failed attempts and wrong guesses.** None.
