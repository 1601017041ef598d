# 165: a repair of a truncated image blamed its intact log

**Found by** an independent tester of the operator's tools.

**Symptom.** After a crash, an image lacked its last MiB. `fsck --repair` advised moving the log away, which lost 30 of 30 confirmed messages.

**Cause.** A log counted as another image's if the image was shorter than its header states, whatever the stamp said.

**Fix.** The stamp decides. If it matches, the error states the size to restore with `truncate`.

**Test.** `DamagedJournalTest.RepairOfATruncatedImageStatesItsSizeAndKeepsTheLog`. It fails without the fix. The tester's script passes, and keeps all 30 messages.

**Cost.** None.

**Failed attempts and wrong guesses.** None.
