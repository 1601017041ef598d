# 144: a repair took an earlier volume's records for lost ones

**Found by** an independent tester of the storage fixes, in the fix of bug 88.

**Symptom.** After `mkfs --force`, the repair of an unused journal's header reported 94 lost records, and made the root directory private.

**Cause.** `mkfs` leaves the rings. Their record headers are valid in any volume, and only their pages are not.

**Fix.** If the header is corrupt, a journal whose intact records hold only another volume's pages counts as unused.

**Test.** `JournalRepairTest.RecordsOfAnEarlierVolumeDoNotCountAsLost` failed without the fix. The tester's script failed twice without it, and passes with it or on a new image.

**Cost.** None.

**Failed attempts and wrong guesses.** None.
