# 850: After damage to the stamp, the repair gave up an intact log

**Found by** an independent tester, who zeroed the first sectors of a crashed image.

**Symptom.** Every command refused the image's own log as that of another image, and advised moving it away. The repair then reported `clean`, and 100 of 100 synced files were gone.

**Cause.** Only the stamp ties a log to its image, and no option could replace it.

**Fix.** The refusal says that the stamp is blank or corrupt, and names `fsck --repair --restore-stamp`. That rebuilds the stamp from the log's header, in memory until the repair writes. It never replaces an intact stamp.

The repair cannot decide by itself. A backup by `nbdcopy`, or of a server without a log, has a blank stamp too, and a newer log would corrupt it. For the same reason `--salvage-log` still refuses.

**Tests.** `CrashedImageTest.ZeroedStampLosesNothing`, `ZeroedStartOfTheImageLosesNothing` and `IntactStampOfAnotherLogIsNotRestored`.

**Cost.** One option.

## A log cut to its header

The tester also saw such a log pass as empty, once it had been extended with `truncate`, as the refusal advised. A log that ends before its parity slots do now counts as corrupt, so its salvage reports the loss.
`CrashedImageTest.RepairWithOnlyTheHeaderOfTheLogReportsTheLoss` tests it.
