# 620: a stream that `seekdir` had only positioned gave EIO after a restart

**Fixed. Found by** an independent tester.

**Cause.** The next process took a stream without a recorded pass, and with a position other than 0, for one whose pass had found no room.

**Fix.** The handle's record says whether a reply has had entries. If none has, the first read starts a pass, as it does without a restart.

**Cost.** One lookup of the handle for each READDIR.

**Test.** `RestartCapacityTest.StreamThatWasOnlyPositionedContinues`.
