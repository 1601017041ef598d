# 49: a repair deleted the intent log and printed `clean`

**Found by** an independent tester of the operator's tools.

**Symptom.** With the log's first sector zeroed, or the log missing, `fsck --repair` exited 0, and 100 of 100 messages were gone.

**Cause.** A zero header counted as a log that was never started, although the stamp required one. The loss was only a warning on stderr.

**Fix.** The repair refuses a missing or corrupt log, as the block server does. `--salvage-log` takes the log's id from the stamp if necessary, applies every intact group, and keeps the
file as `IMAGE.log.damaged`. Any reported change now makes the result `repaired`, including journal records that only the salvage finds to be lost.

**Test.** `CrashedImageTest.ZeroedLogHeaderLosesNothing` and `RepairWithoutTheLogReportsTheLoss` failed on the old program. `ImageServerTest.SalvageAppliesTheGroupsAroundACorruptOne` covers a gap.
The script for the zeroed header passes. The one for the missing log assumes that the volume starts after a plain repair; a copy that adds `--salvage-log`, with the same check, passes.

**Cost.** Giving up a log takes one more flag.

**Failed attempts and wrong guesses.** The salvage had bugs 88 and 90.

**Independent check.** The script for the zeroed header passes. After 37 ordinary crashes and power losses under load, `fsck --repair` exited 0 each time. The changed `ImageServerTest` keeps its checks and adds the refusal.
