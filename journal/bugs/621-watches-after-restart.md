# 621: established watches got EMFILE after a reload

**Fixed. Found by** an independent tester.

**Cause.** The next process admitted each watch again at its next read. A user's limit depends on the watches of the others, so the order mattered, and new watches could take the slots too.

**Fix.** The handle's record has the user of an admitted watch. The next process counts all of those before it serves.

**Cost.** Twelve bytes for each recorded handle, together with bug 620.

**Test.** `RestartCapacityTest.WatchesKeepTheirAdmission`.
