# 198: with a closed standard descriptor, messages went to the image

**Found by** an independent tester of the operator's tools, who saw it once.

**Symptom.** `fsck --repair >&-` appended its messages to the image file. The volume stayed clean.

**Cause.** The image got the lowest free descriptor. Any command's file or socket could.

**Fix.** Every command first opens `/dev/null` for each closed standard descriptor.

**Test.** `StorageDamageTest.RepairWithClosedStandardDescriptorsWritesNoMessageToTheImage`. Without the fix, the image grew by 157 bytes.

**Cost.** None.

**Failed attempts and wrong guesses.** None.

**Independent check.** With closed standard descriptors, `cluster up`, `cluster down`, `fsck --repair` and `take-over` succeeded, and the image kept its size. The daemons' output went to their logs.
