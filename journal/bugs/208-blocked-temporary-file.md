# 208: a node is fenced while its `/tmp` blocks writes

**Found by** an independent tester of the fixes of restarts and mount helpers.

**Symptom.** `/tmp` was frozen for 6 s while listings held over 16 MiB of names. All calls stalled for 7 s, the node was fenced, and the holder
of an unrelated `flock` was killed, in 6 of 6 rounds. With a small listing, none of 3 failed.

**Cause.** `SpooledBytes` and `ListingFile` create, write and read their temporary files on the event loop. Queued large writes use `SpooledBytes` too.

**Fix.** None. The bug is open.

**Test.** `DaemonFailureTest.BlockedTemporaryFileDoesNotStallOtherCalls` is an expected failure. It blocks `pwrite` with seccomp.

**Cost.** None.

**Failed attempts and wrong guesses.** `experiments/daemon_remainders/spool_in_memory.patch` writes `ListingFile` through `run_blocking_call`, and keeps all
`SpooledBytes` in memory. Other calls then completed in that test, but two tests of `NodeMemoryTest` failed: many writers took a node to 461 MiB, and many streams got ENOMEM.

`run_blocking_call` does not fit `SpooledBytes`, which is written from a synchronous callback of the directory scan, and is part of the simulated code. A fix needs a writer thread,
slots that stay allocated until their write has ended, and a scan that waits for memory. That was not tried.
