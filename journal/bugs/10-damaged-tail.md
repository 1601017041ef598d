# 10: damage was read as the end of a journal or log

**Found by** an independent audit of the documents.

**Symptom.** One flipped bit in the last journal record or log group dropped a returned rename, or put older data over newer. fsck was clean.

**Cause.** Only a later record could show that an invalid one had been durable.

**Fix.** Each record and group ends in 8 bytes of parity, which locate one wrong byte. A wrong bit in a record's header or a group's length is found by trial.
The checksum verifies every correction. For larger damage, the journal header states what is durable, and replay fails if it ends earlier.
A record is acknowledged, and its pages go home, only once such a header is durable.

Each commit of the intent log ends with a second durable write, which states its end. Damage of any size to a committed group is therefore reported.
Parity within one flush has since replaced that write (`../block-log-one-flush.md`), and a mirrored record the write of the journal header (`../one-flush.md`).

At first the node did not wait for the header's flush, so the damage went unnoticed if the block server and the node crashed within 2 ms.
The header's write must follow the record's: in one flush it could reach the disk alone, and a power loss would look like damage.
A second copy of each record in the same flush would be faster. It was not tried: it changes the format and halves the ring.

**Test.** `ReplayTest.CorrectsAFlippedBitAnywhereInTheLastRecord` and `FailsInsteadOfUndoingAnErasedLastRecordThatIsAtHome`, and `ImageStoreTest.FlippedBitInTheLastGroupIsCorrected` and
`ErasedLastGroupIsDetectedAsSoonAsItsCommitHasEnded`. All failed without the fix. The script's three cases pass.
`DamagedJournalTest.DamageToTheLastRecordIsReported`, `ReplayTest.FailsIfTheLastRecordIsErasedAsSoonAsItIsAcknowledged` and
`JournalTest.RecordIsNotAcknowledgedOrSentHomeBeforeTheHeaderStatesIt` failed while the header followed after 100 ms. `ReplayTest.FailsIfTheLastRecordIsErasedAfterAPowerLoss` failed while the header had no flush.

Tests that count or block a journal's writes now allow for the header's. `FailsWithoutWritingIfADurableRecordIsDamaged` loses that write, so that it still tests the later record.
Three minimum rates of `DeliveryModelTest` are 14/18 of what they were, because a delivery's serial section has 8 round trips instead of 6. Their latency limits are unchanged.

The header's flush changed these tests:

| Test | Change | Reason |
| --- | --- | --- |
| The same three of `DeliveryModelTest` | Minimums of 372 instead of 413 a second, and 706 instead of 785 deliveries | The serial section is 8 round trips of 2 ms and 4 flushes of 1 ms instead of 2: 20 ms instead of 18. They measure 384, 760 and 764. No latency limit changed |
| `NameVisibilityTest.OtherNamesOfThePagesDoNotWait` | 3.5 flushes instead of 1.5 | The create takes 2.9: its record, the rest of the rename's header, and its own. Waiting for the rename would take 3.9, and took 1.9 |
| `JournalTest.CommitIsDurableWritesOfRecordAndHeaderAndNoFlush` | The header must be durable | |
| `ReplayTest.FailsWithoutWritingIfADurableRecordIsDamaged` | It restores the first header | A power loss no longer reverts it |

Existing tests that flipped one bit to make a record invalid now flip two. An earlier copy of a log is refused with EUCLEAN instead of EXDEV if it looks like one
that has lost its end.

**Cost.** One more pass over each record and group, and one more round trip and sector write for each commit. With round trips of 2 ms, eight simulated nodes make 429 deliveries a second instead of over 531.
The log's second write cost 4% to 55% of the deliveries
in the first second of four pairs of runs, on a machine with a load average of 66. It does not apply to raw devices.
The header's flush makes each change two flushes, or up to three if the node's previous header is in flight. The eight simulated nodes fell from 429 to 384 deliveries a second.
With a flush of 1 ms, one writer of 4 KiB calls fell from 1.9, 2.0 and 2.1 MB/s to 1.1, 1.2 and 1.4, side by side at a load average of 117.

**Failed attempts and wrong guesses.** Reporting a single wrong byte as damage was rejected: a torn sector can differ from its old content in one byte, and a power loss would then need a repair. Correcting it is right in both cases.
The thread that updates the stamp first missed a group that was committed before it started, which a repetition of its test showed.

**Independent check.** The script passes. Three nodes made 113,000 verified calls through 106 block server kills and power losses, some of them repeated during recovery, on a raw device and on ext4 and XFS,
where 29 runs of `grow` were started meanwhile. Every restart succeeded, nothing was lost, and no crash was taken for damage. Three volumes that f7b7a14 left after a kill under load, two of them grown, opened whole.
The changed tests are as strict as before: one flipped bit must now give the right data, and two must still be refused.

**Second independent check.** With the commit record, no kill of the block server under load was taken for damage, and f7b7a14 and this build each replayed the other's log.
The test of an erased group is stricter than before, and `PowerLossAtAnyRequestLeavesAMatchingPair` covers the added write.

**Third independent check.** The script passes with the header in each commit. Three nodes made 51,000 verified calls through 205 power losses under ext4 and XFS, with no error, loss, refusal or repair.
Five crashed volumes each of f7b7a14 and 55789ad opened whole.

**Fourth independent check.** On a raw device with flushes of 50 ms, the disk lost power and the node was killed as soon as a rename had returned, and a sector of its record was erased.
fsck reported the record in 3 of 3 runs, and nothing without the erasure. With a62285d it called the volume clean in 2 of 2. None of 33 power losses under load was taken for damage.
