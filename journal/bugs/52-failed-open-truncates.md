# 52: a failed `open(O_TRUNC)` emptied the file

**Found by** an independent tester of the kernel adapter.

**Symptom.** The call failed with ETXTBSY on a running program, or with EACCES under Landlock, and the file was empty.

**Cause.** With `FUSE_ATOMIC_O_TRUNC`, the node truncated in OPEN. The kernel makes both checks afterwards.

**Fix.** The node no longer asks for that capability. The kernel sends a SETATTR after its checks (`fuse_do_setattr`, for `ATTR_OPEN`).

**Test.** `TruncatingOpenTest.FailedOpenOfARunningProgramKeepsItsContent`. Before, the file was emptied and the program crashed.
Both cases of the tester's script pass.

**Cost.** One more FUSE request for each truncating open of an existing file.

**Open.** A CREATE that finds another node's new file still truncates it before Landlock's check. Expected failure: `RacingCallTest.CreatingOpenTruncatesNothingThatLandlockProtects`.
