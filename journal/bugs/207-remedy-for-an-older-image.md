# 207: the documented remedy for an older image did not end the wait

**Found by** an independent tester of the fix of [170](170-waiting-node-admitted-to-older-image.md).

**Symptom.** A node had mounted an older image before a node that knew the later state connected. The operator served the current image again, as documented, and all nodes kept waiting.

**Cause.** The first node had confirmed a state of the older image, so it refused the current one. That is right: its changes are missing there. The manual omitted a step.

**Fix.** The manual says to stop those nodes first. The product is unchanged.

**Test.** `RestoredBackupTest.CurrentImageIsServedOnceTheNodeOfTheOlderOneHasStopped` follows the corrected steps. It cannot fail without a change of documents; the tester's script shows the old steps failing.

**Cost.** None.

**Failed attempts and wrong guesses.** None.
