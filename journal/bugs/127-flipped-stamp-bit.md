# 127: one flipped bit in the stamp made an intact log unusable

**Found by** an independent tester of the operator's tools.

**Symptom.** Every command said that the log belonged to another image.

**Cause.** The stamp had no checksum.

**Fix.** It has one, with which a flipped bit is corrected. Larger damage is still refused.

**Test.** `CrashedImageTest.FlippedBitInTheStampLosesNothing`. `LogOfAnotherStateIsNeverApplied` expected a refusal for the same bit, and now flips two. The tester's script passes.

**Cost.** None.

**Failed attempts and wrong guesses.** None.

**Independent check.** The script passes, and the test failed with the correction disabled. `LogOfAnotherStateIsNeverApplied` still requires every refusal.
