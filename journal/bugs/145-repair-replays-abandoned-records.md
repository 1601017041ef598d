# 145: a repair replayed abandoned journal records

**Found by** an independent tester of the storage fixes, in the fix of bug 132.

**Symptom.** After a restore with `dd conv=sparse`, which the manual forbids, `fsck` was clean, and `fsck --repair` then changed 10 of 10 restored files.
After a lost header write, it also replayed records without which the cluster had already run on.

**Cause.** Any record of a later journal made the header count as an earlier version.

**Fix.** It counts only if that journal starts the ring, and the view record does not state that the node is absent or recovered.
A node writes a marker to the start of its ring when it opens a journal, so that a sparse restore of a live snapshot overwrites that block too.
Only a snapshot from between its admission and that write still looks like a lost header write.

**Test.** `JournalRepairTest.LaterRecordsOfAnAbsentNodeAreIgnored` failed without the fix. Each case of the tester's script replayed the records in two runs without it, and neither does with it.
`SparseRestoreOfALiveSnapshotRevivesNoRecord` failed without the marker.

**Cost.** The repair reads the view record, and a join takes one more durable write.

**Failed attempts and wrong guesses.** None.

**Independent check.** The tester's script passes with the marker. The check found bug 182.
