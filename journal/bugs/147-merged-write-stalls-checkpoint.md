# 147: one unwritable block still stalled all nodes

**Found by** an independent tester of the storage fixes, in the fix of bug 69.

**Symptom.** With an intent log and one unwritable block under a journal, the log kept dozens of blocks. After 18 and 31 rounds of a second, all calls stalled until the fault ended.

**Cause.** Adjacent blocks are merged into writes of up to 256, all of which counted as unwritable. The log keeps at most 127.

**Fix.** A checkpoint retries the failed blocks one by one.

**Test.** `ImageStoreTest.UnwritableBlockKeepsNoAdjacentBlockInTheLog` failed without the fix. With it, the tester's script made 23,597 verified calls through a kill of the block server, and the longest took 0.2 s.

**Cost.** Up to 128 more failed writes in each checkpoint on a full filesystem.

**Failed attempts and wrong guesses.** None.
