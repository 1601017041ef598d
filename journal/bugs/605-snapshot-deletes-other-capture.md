# 605: A failed `snapshot create` deleted another host's snapshot

**Found by** an independent tester, with a standby pair and a snapshot program that refuses a name that exists.

**Cause.** Each host has its own catalog, and both passed the snapshot's name to the shared storage. The clean-up after a failure deleted that name, whoever had created it.

**Fix.** A capture gets the snapshot's name with 64 random bits. The incomplete directory is named after the capture, so the clean-up after a kill needs no other state.
A snapshot without the file `.capture-name` is of an earlier release, and its capture has the snapshot's name.

Skipping the deletion after a failed `capture` was rejected: it leaks partial captures, and after a kill nobody knows whether the capture had begun.

**Tests.** `SnapshotTest.TwoHostsWithOneSnapshotNameKeepEachOthersCaptures` and `CaptureOfAnEarlierReleaseIsDeletedByItsSnapshotName`.

**Cost.** The storage shows longer names.
