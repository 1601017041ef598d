# 52: a failed `open(O_TRUNC)` emptied the file

**Found by** an independent tester of the kernel adapter.

**Symptom.** The call failed with ETXTBSY on a running program, or with EACCES under Landlock, and the file was empty.

**Cause.** With `FUSE_ATOMIC_O_TRUNC`, the node truncated in OPEN. The kernel makes both checks afterwards.

**Fix.** The node no longer asks for that capability. The kernel sends a SETATTR after its checks (`fuse_do_setattr`, for `ATTR_OPEN`).

**Test.** `TruncatingOpenTest.FailedOpenOfARunningProgramKeepsItsContent`. Before, the file was emptied and the program crashed.
Both cases of the tester's script pass.

**Cost.** One more FUSE request for each truncating open of an existing file.

**Second fix.** A CREATE that found another node's new file still truncated it, and the kernel checks no truncation after a CREATE
(`FMODE_CREATED` in `do_open`). CREATE now never truncates. Unless the file is new and empty, it answers ESTALE, and the restarted call opens
the file with all checks. If the name is gone by then, that call still gets the file that its CREATE found.
`TruncatingOpenTest.RacingCreationTruncatesNothingThatLandlockProtects` saw the file emptied without this.

**Its cost.** A call that loses the race is restarted. From outside the node's PID namespace, one that loses it twice fails with ESTALE, where it
used to succeed (`57-miscounted-restart.md`). Only tests now pass `O_TRUNC` to `FileSystem::open_or_create`.

## Independent check

About 16,000 truncating opens raced removals and replacements without an error, also through symbolic links and `..`, and under signals.
The second fix caused `151-retried-open-truncates-renamed-file.md`. Since that fix, a call whose name is gone gets a new file.
