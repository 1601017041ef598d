# 208: a node is fenced while its `/tmp` blocks writes

**Found by** an independent tester of the fixes of restarts and mount helpers.

**Symptom.** `/tmp` was frozen for 6 s while listings held over 16 MiB of names. All calls stalled for 7 s, the node was fenced, and the holder
of an unrelated `flock` was killed, in 6 of 6 rounds. With a small listing, none of 3 failed.

**Cause.** `SpooledBytes` and `ListingFile` create, write and read their temporary files on the event loop. Queued large writes use `SpooledBytes` too.

**Fix.** A thread creates and writes both files. The event loop waits for each write, but for at most 300 ms, and starts no other while one is late. Meanwhile `SpooledBytes` stay in memory,
as they do when `/tmp` is full, and a listing that needs `ListingFile` waits without blocking the loop. The short wait is the back pressure that the attempt below lacked. With one write at a time, a
slot can be reused at once.

**Test.** Both tests of `BlockedTemporaryFileTest` hang with 8ce94b6. They block `pwrite` with seccomp.

**Cost.** A copy and a thread switch for each spooled segment or write, only beyond 16 MiB. A freeze stalls the node once for 300 ms, and queued writes then take memory without a bound. Reads stay on the
loop, because a freeze does not block them; a dead disk can, once their pages have been evicted.

**Failed attempts and wrong guesses.** `experiments/daemon_remainders/spool_in_memory.patch` writes `ListingFile` through `run_blocking_call`, and keeps all
`SpooledBytes` in memory. Other calls then completed in that test, but two tests of `NodeMemoryTest` failed: many writers took a node to 461 MiB, and many streams got ENOMEM.

`run_blocking_call` does not fit `SpooledBytes`, which is written from a synchronous callback of the directory scan, and is part of the simulated code.

A new thread for each read and each write took `NodeMemoryTest.IsBoundedWithManyDirectoryStreams` 85 s, against 9 s with one lasting thread for writes. The machine's load differed between the two runs.
