# 115: a failed asynchronous write removes another node's appends

**Found by** an independent tester of the clients.

**Symptom.** No fault. Processes that appended by `io_submit` received SIGTERM, and 2 of 3,376 synced records of another node
vanished. With an invalid buffer, 152 of 1,233 did.

**Cause.** After a failed asynchronous write, `fuse_direct_IO` truncates the file to the kernel's size. The node recognized that
only after it had itself failed a WRITE. A write that fails in the kernel sends none.

**Fix.** The request equals that of `ftruncate`. If a truncation through a handle has a size that the kernel may have, and the
file has another, the node reads the caller's system call from procfs, and truncates only for `ftruncate`. If procfs does not
show the call, the request fails with EINTR. The kernel ignores the error of its own truncation.

**Test.** Without the fix, `KernelTruncationTest.AsynchronousWriteThatFailsInTheKernelRemovesNoRemoteAppend` found an empty file, and
`FailedIoUringWritesRemoveNoRemoteAppend` 190 of 300 bytes. `TruncationToTheKernelsOutdatedSizeTakesEffect` guards against the
opposite mistake. The tester's script lost 0 of 1,408 records, and 0 of 850 with an invalid buffer.

**Cost.** A [hidden caller's](29-unidentified-callers.md) `ftruncate` to the size that another node is just changing fails with
EINTR, and can be repeated.

**Failed attempts and wrong guesses.** None.

## Independent check

The original case lost none of 1,579 records. With callers outside the nodes' PID namespace, two nodes repeated `ftruncate(0)` and an append.
Under `flock`, none of 625 truncations failed. Without it, 56 of 1,011 did, against none of 131 before the fix. That is the cost above.
