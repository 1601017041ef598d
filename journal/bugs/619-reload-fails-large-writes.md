# 619: a reload failed or shortened large writes

**Fixed. Found by** an independent tester. A crash did the same, which the manual listed as a limit ([bug 712](712-crash-fails-large-writes.md)).

With 64 writers of 1 MiB, each reload gave some of them EIO or a short count, and exited with 0.

**Cause.** The restart state kept 40 MiB of messages. A further one was only in the process, and the next process answered it with EIO. That applied to any long request, also a put or `setxattr`.
A write that had committed some of its parts was answered with their count.

**Fix.** A message without room goes to a file that the supervisor keeps (`restart/overflow_file.h`), before its handler starts: in `/tmp`, or in memory if that is full or blocks. The write queue reads it back from
there, instead of spooling its own copy. A partly committed write runs again without its committed prefix, so another node's later write to that prefix stays.

**Rejected.** Letting a reload wait for those writes: it leaves the crash unfixed, and new writes would have to be held back. A larger shared memory: a node's memory would grow with its writers.

**What remains.** A partly committed append stays short if another append has followed it, since appends must not interleave. `RLIMIT_FSIZE` limits both files.

**Cost.** Messages beyond 40 MiB are written to `/tmp`, where the queue used to keep another 16 MiB in memory. The restart state has a new layout and three more descriptors, so `FileDescriptorStoreMax` is 71.

**Test.** `RestartCapacityTest.Writes*`, `UnansweredCallTest.PartialWriteContinues` and `PartialAppend*`.
