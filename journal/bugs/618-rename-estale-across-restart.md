# 618: a rename gave ESTALE across a restart

**Found by** independent testers of restarts and of the operator's tools.

**Symptom.** A rename onto a directory that another node kept exchanging gave ESTALE across one kill. The rename of a plain file did across two reloads, with no race.

**Cause.** The kernel restarts a call once. The next process did not know that the restart was spent. It also restarted every rename whose first lookup it had not seen, which was the fix of [157](157-restart-between-lookups-of-a-rename.md).

**Fix.** The lookups and the spent restart are [saved with each reply](../restart-state-of-names.md), and the restart of unknown calls is deleted.

**Test.** `RacedRemovalTest.RenameSucceedsAfterACrashAndASecondMoveOfItsTarget` and `CrashPointTest.RenameOfAFileSucceedsWithACrashAfterEachLookup` give ESTALE on 502501e2. The first original case passed 332 kills and 9,056 renames. The second passed too.

**Cost.** See the decision.

**Failed attempts and wrong guesses.** The first fix saved a lookup without its result, and the original case failed after 25 kills. `CrashPointTest.LoserOfAClaimFindsNoSource` fails on that version.
