# 106: a user's file data corrupted a grown volume

**Found by** an independent tester of the fixes to replay and repair. No release has it.

**Symptom.** An unprivileged user wrote and deleted a file whose sectors were valid pages with a version near 2^64, and then created directories. In 3 of 3 runs, root's deliveries then failed with EIO,
or the replay of a killed node never ended. In one run fsck counted 18 errors. The same load passed with another checksum seed, and on f7b7a14.

**Cause.** The fix of bug 5 continued a node's versions above any valid page in the free units that it reserved, so they overflowed. A page is valid only with the volume id,
which the fix of bug 60 had put into a file name in `/run`.

**Fix.** A node erases such a page, and flushes, before it commits the reservation. Only a chunk header, whose block never holds file data, still raises the version. The name in `/run` is now a keyed hash.

**Test.** `GrownSpaceTest.FileDataCannotMakeVersionsOverflow` and `VolumeIdTest` failed without the fixes. The tester's script, which hands the volume id to the user, passed 4 of 4 runs.

**Cost.** One flush for a reservation that meets such a page.

**Failed attempts and wrong guesses.** The first `VolumeIdTest` failed with and without the fix, because it read an image that the block server had locked.

**Related fixes,** from reading. The name of the block server's boot id file also revealed the volume id, and is now a keyed hash. Reservations erase newer pages on every volume,
at the cost of a read, because replay prefers such a page to the journal's. `VolumeIdTest.NameOfTheBootIdFileDoesNotRevealIt` and `GrownSpaceTest.ReplayTakesNoFileDataForAPageWithoutAGrowthEither`
failed with those fixes disabled, and the tester's script still passes. File data could also pass for a ring's first record without any secret, and a repair of the header then dropped the journal. That record now needs a page of the volume:
`JournalRepairTest.FileDataIsNotTakenForTheRecordOfAJournalWithoutHeader` failed before. Behind a lost chunk header, only the volume id tells pages from data.

A suspected loss of tombstones in a power loss did not show in `RepairTest.PowerLossRevivesNoInodeWhoseBlockIsReusedForData`.
