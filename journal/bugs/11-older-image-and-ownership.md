# 11: an older image or a second owner was accepted

**Found by** an independent tester of the operator's tools, and an independent audit of the documents.

**Symptom.** (1) A node that had only read the later state served an older image, if the lock servers had restarted too. (2) One flipped bit in the owner record let a second host take a live volume.
(3) An older image is accepted if no node that knows better is mounted. (4) Writes that are queued on the old host corrupt the volume after `take-over`.

**Cause.** (1) Only the election compared the view record with what nodes know, and it overwrote the record before they had connected. (2) A corrupt record counted as this host's earlier boot.

**Fix.** (1) The view record keeps its last version of each of three earlier boots, and the coordinator admits nobody while a connected node knows a later one. (2) A corrupt record needs `take-over`.

(3) The block server writes its boot id to its state directory at each start and clean stop, and refuses a volume with a lower one until `take-over`.
It also advances the id once a minute, in a sector of its own, because a write of the owner record could undo a takeover. An erased owner record counts as the lowest id.
A flag in the owner record lets `take-over` end a refusal while the clock is behind the recorded id.

The coordinator also skipped a node's journal verification after read errors, and took the result of another process with the same node id. It now waits, and matches results by connection.

**Open:** an older image is still accepted by a host that has not served a later state, while no node that knows better is mounted. No fix is possible:
every byte that the processes can read is then as it was when the copy was the current image, which had to be accepted.
A node that connects late stops the others only [from then on](170-waiting-node-admitted-to-older-image.md).
One that has only read a later state keeps it across a restart of its process since [159](159-restarted-node-does-not-report-older-image.md).
A copy from the last minute before a crash of the server is accepted too. Only a flush of the state directory in every commit would close that gap.
(4) has no fix within the processes: the write has left them, the disk applies it unconditionally, and the new owner uses the same addresses.
No wait helps, because nothing bounds the delay of a path. Only the array can reject it, as with SCSI reservations. Those were not tried: an image file or loop device has none.

**Test.** `OlderImageTest.ReaderThatConnectsAfterTheElectionIsNotAdmitted` and `CrashedImageTest.CorruptOwnerRecordNeedsATakeover` failed on the old program. The scripts for (1) and (2) pass.
`StorageDamageTest.EarlierCopyOfTheImageNeedsATakeover`, `ImageServerTest.CopyOfARunningServersImageIsRefusedAfterItsStop` and both cases of `RestorationTest` failed without their fixes.
`ImageServerTest.CopyOfARunningServersImageIsRefusedAfterItsCrash`, `CopyWithoutAnOwnerRecordIsRefused` and `TakeoverEndsARefusalWhileTheClockIsBehind` failed with their fixes disabled; the first by waiting for ever, so it now has a timeout.
`OlderImageTest` now removes the boot id file, so that it still tests the nodes, and two restores in `backup_test.cc` run `take-over`. `LostImageStateTest` in `tests/known_bugs` shows (4) and the rest of (3).

**Cost.** 48 bytes of the view record. A corrupt owner record or a restore needs `take-over`.

**Failed attempts and wrong guesses.** The first check covered only admission at a heartbeat. The tester's script still failed, because the end of a recovery admits waiting nodes directly. The new test had passed with that version.

**Independent check.** The script for (1) passes. The check found bug 107 in this fix.

**Second independent check.** After both a kill and a clean stop, no start was refused following a move of the image, a run with another state directory, a run or repair by f7b7a14, interrupted starts, a repair,
`take-over`, or `mkfs`. `OlderImageTest` and the two restore tests keep all their assertions. The check found bug 146.

**Latest rerun.** The scripts for (1) and (2) pass. The cases for (3) and (4) still show the bug.

**Third independent check.** After runs of over a minute, no start was refused following a kill, a clean stop, or a repair by this build or f7b7a14, with sectors of 512 and 4,096 bytes.

**Closed.** "No fix is possible" for (3) assumed that lock servers store nothing. They now keep [high-water marks](../high-water-marks.md), and only
`tandemfs restore` accepts an older image. (4) is closed by [fencing the old host](../host-fencing.md). `HighWaterMarkTest.OlderImageIsRefused*` in
`tests/cluster` replace the expected failure of (3), and `tests/guest/check-reservations` that of (4).
