# 970: a write returned success and stored nothing if its thread had the ID of an earlier writer

**Found by** an independent tester, in the fix of [721](721-split-writes.md). No release has it.

**Symptom.** No fault was needed. One `dd` wrote 2 MiB and exited. A later one with the same process ID overwrote 4 KiB of that file. Its `write` and `fsync` succeeded, and the old data stayed.

**Cause.** No request shows the end of a call, so the record of a split write outlives it. A request matched that record by its thread ID and the thread's count of finished write calls, which is 0 for each
new process. The node then took it for a part that it had already written.

**Fix.** The record has a hash of the thread's start time, that count, the call's registers and the open file's handle (`identify_write_call`). The start time has a resolution of 10 ms, in which no ID wraps around.
A thread that calls `execve` takes the ID and the start time of its group's leader (`de_thread`), so the registers are needed too.

**Test.** Both cases of `ReusedThreadIdTest` failed without the fix. The first has equal registers and one handle. The tester's script passes. `execve` has no test.

**Cost.** Two more reads of procfs for each request of a split call. A delivery has none.

**The same mistake elsewhere.** The other state that is keyed by a thread ID was reviewed.

| State | With a reused ID |
| --- | --- |
| The deferred error of a lookup | The new thread could get it, if the old one was killed between two requests. It now has the start time too. No test reaches that window |
| The rest of `CallState` | It may already be that of the same thread's earlier call, and the permission check that starts each walk resets what a reply relies on |
| The thread of a SETATTR reply or of a dentry's move; `LinkCountHistory` | They need only that the old thread has processed its reply, which its exit proves |
| The thread that ends a creating `open` | If that was killed before its GETATTR, one `stat` of the file uses the confirmation of the requests before it |
| `CallerFilter`, `FileSizeLimits`, the relation to a lost lock's holder | They expire |
| The gate of split appends, the walk barrier | A reload or rename waits until its timeout |
| Open files of procfs | They belong to the old thread, and are opened again |
