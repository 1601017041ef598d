# 121: a copied cluster directory took the original's deliveries

**Found by** an independent tester of the operator's tools.

**Symptom.** A copy was started while the original's block server was stopped. The original's nodes confirmed 20 deliveries into the copy's image.

**Cause.** `cluster up` replaced only the addresses that were in use, so the copy kept the block server's.

**Fix.** If any address is in use, it replaces all. A copy still keeps them if none of the original's servers runs.

**Test.** `StorageDamageTest.CopiedClusterDirectoryTakesNoAddressOfTheOriginal`. The tester's script passes.

**Cost.** None.

**Failed attempts and wrong guesses.** None.

**Independent check.** The script passes, and the test failed with the fix disabled.
