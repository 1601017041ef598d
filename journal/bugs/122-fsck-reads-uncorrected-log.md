# 122: a repair deleted a file over a bit that it had corrected

**Found by** an independent tester of the operator's tools.

**Symptom.** With one flipped bit in the intent log, `fsck` reported errors, and the repair removed a file.

**Cause.** Offline access kept the positions of logged sectors, and read the stored bytes again.

**Fix.** It keeps their corrected content, in memory of up to the log's size.

**Test.** `ImageServerTest.OfflineAccessReadsTheCorrectedLog` failed without the fix. The tester's script passes.

**Cost.** None.

**Failed attempts and wrong guesses.** None.

**Independent check.** The script passes.
