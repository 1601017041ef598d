# 146: the packaged block server accepted an earlier image

**Found by** an independent tester of the storage fixes.

**Symptom.** With the systemd unit's environment, an earlier copy of the image was served, without a confirmed message.

**Cause.** The fix of bug 11 relied on the unit's `StateDirectory`, which the fix of bug 38 had removed.

**Fix.** The unit has a state directory of its own, outside the image's.

**Test.** `BlockServerUnitTest.HasAStateDirectory` failed without the fix, and the test of bug 38 passes with it. The tester's script passes.
It sets the variable that the unit implies; none of these runs the unit under systemd.

**Cost.** None.

**Failed attempts and wrong guesses.** None.
