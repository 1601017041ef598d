# 10: damage was read as the end of a journal or log

**Found by** an independent audit of the documents.

**Symptom.** One flipped bit in the last journal record or log group dropped a returned rename, or put older data over newer. fsck was clean.

**Cause.** Only a later record could show that an invalid one had been durable.

**Fix.** Each record and group ends in 8 bytes of parity, which locate one wrong byte. A wrong bit in a record's header or a group's length is found by trial.
The checksum verifies every correction. For larger damage, the journal header states what is durable, and replay fails if it ends earlier.
A record is acknowledged, and its pages go home, only once the block server has such a header. The node does not wait for that write's flush.

Each commit of the intent log ends with a second durable write, which states its end. Damage of any size to a committed group is therefore reported.

**Open:** damage of more than a byte still looks like a torn write if the block server also dies before it commits that header, which it starts within 2 ms,
and the node is lost too. An erased record and one that was never written leave the same bytes, and evidence in the record's own flush can reach the disk without the record.
So only a second flush in each call, or a second copy of each record, would close this. Neither was tried.

**Test.** `ReplayTest.CorrectsAFlippedBitAnywhereInTheLastRecord` and `FailsInsteadOfUndoingAnErasedLastRecordThatIsAtHome`, and `ImageStoreTest.FlippedBitInTheLastGroupIsCorrected` and
`ErasedLastGroupIsDetectedAsSoonAsItsCommitHasEnded`. All failed without the fix. The script's three cases pass.
`DamagedJournalTest.DamageToTheLastRecordIsReported`, `ReplayTest.FailsIfTheLastRecordIsErasedAsSoonAsItIsAcknowledged` and
`JournalTest.RecordIsNotAcknowledgedOrSentHomeBeforeTheHeaderStatesIt` failed while the header followed after 100 ms. `ReplayTest.FailsIfTheLastRecordIsErasedAfterAPowerLoss` shows what remains.

Tests that count or block a journal's writes now allow for the header's. `FailsWithoutWritingIfADurableRecordIsDamaged` loses that write, so that it still tests the later record.
Three minimum rates of `DeliveryModelTest` are 14/18 of what they were, because a delivery's serial section has 8 round trips instead of 6. Their latency limits are unchanged.

Existing tests that flipped one bit to make a record invalid now flip two. An earlier copy of a log is refused with EUCLEAN instead of EXDEV if it looks like one
that has lost its end.

**Cost.** One more pass over each record and group, and one more round trip and sector write for each commit. With round trips of 2 ms, eight simulated nodes make 429 deliveries a second instead of over 531.
The log's second write cost 4% to 55% of the deliveries
in the first second of four pairs of runs, on a machine with a load average of 66. It does not apply to raw devices.

**Failed attempts and wrong guesses.** Reporting a single wrong byte as damage was rejected: a torn sector can differ from its old content in one byte, and a power loss would then need a repair. Correcting it is right in both cases.
The thread that updates the stamp first missed a group that was committed before it started, which a repetition of its test showed.

**Independent check.** The script passes. Three nodes made 113,000 verified calls through 106 block server kills and power losses, some of them repeated during recovery, on a raw device and on ext4 and XFS,
where 29 runs of `grow` were started meanwhile. Every restart succeeded, nothing was lost, and no crash was taken for damage. Three volumes that f7b7a14 left after a kill under load, two of them grown, opened whole.
The changed tests are as strict as before: one flipped bit must now give the right data, and two must still be refused.

**Second independent check.** With the commit record, no kill of the block server under load was taken for damage, and f7b7a14 and this build each replayed the other's log.
The test of an erased group is stricter than before, and `PowerLossAtAnyRequestLeavesAMatchingPair` covers the added write.

**Third independent check.** The script passes with the header in each commit. Three nodes made 51,000 verified calls through 205 power losses under ext4 and XFS, with no error, loss, refusal or repair.
Five crashed volumes each of f7b7a14 and 55789ad opened whole.
