# 11: an older image or a second owner was accepted

**Found by** an independent tester of the operator's tools, and an independent audit of the documents.

**Symptom.** (1) A node that had only read the later state served an older image, if the lock servers had restarted too. (2) One flipped bit in the owner record let a second host take a live volume.
(3) An older image is accepted if no node that knows better is mounted. (4) Writes that are queued on the old host corrupt the volume after `take-over`.

**Cause.** (1) Only the election compared the view record with what nodes know, and it overwrote the record before they had connected. (2) A corrupt record counted as this host's earlier boot.

**Fix.** (1) The view record keeps its last version of each of three earlier boots, and the coordinator admits nobody while a connected node knows a later one. (2) A corrupt record needs `take-over`.

**(3) and (4) stay open.** With every process stopped, an older image is byte for byte a restored backup, and no state exists outside it. A write that the old host's
kernel already holds can be stopped only by the array, as with SCSI reservations, which were not tried.

**Test.** `OlderImageTest.ReaderThatConnectsAfterTheElectionIsNotAdmitted` and `CrashedImageTest.CorruptOwnerRecordNeedsATakeover` failed on the old program. The scripts for (1) and (2) pass.
`LostImageStateTest` in `tests/known_bugs` shows (3) and (4).

**Cost.** 48 bytes of the view record. A corrupt owner record needs an operator.

**Failed attempts and wrong guesses.** The first check covered only admission at a heartbeat. The tester's script still failed, because the end of a recovery admits waiting nodes directly. The new test had passed with that version.

**Independent check.** The script for (1) passes. The check found bug 107 in this fix.
