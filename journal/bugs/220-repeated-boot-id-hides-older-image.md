# 220: after a block server's clock was ahead, an older image was accepted

**Found by** an independent test of the high-water marks.

**Symptom.** A block server ran once with its clock a day ahead. Later, with the clock right, an operator made a backup,
ran the cluster, and served the backup from a host without a record of the volume. The nodes mounted it without a
`restore`, and the messages of the last run were gone.

**Cause.** While the clock was behind the saved boot id, the next id was that one plus 1. The backup's boot therefore got the
id of the run that had followed the backup, and a lock server takes a mark of the current boot for one of this history.

**Fix.** The step is random, up to 2<sup>30</sup> ns. Two copies then share an id once in a billion starts. Boot ids under a right
clock are unchanged.

| Option | Result |
| --- | --- |
| Compare write counts in the current boot too | Not built. A mark may rightly be later than the record that was just read, and registrations of the lost run would still have the current boot id |
| A random token beside the boot id | Not built. It changes the marks, the view record and the block protocol for the same probability |
| A random step | Chosen |

**Test.** `HighWaterMarkTest.OlderImageIsRefusedAfterABootWithAFutureClock` fails without the fix.
`ImageServerTest.BootIdExceedsTheSavedOneAndInvalidatesRegistrations` expected the exact id, and now that each exceeds the last.
