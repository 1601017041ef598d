# On Linux 6.1, `read` missed its buffer if another thread forked

## Found by

An independent tester of the clients, on Debian 12's own kernel.

## Symptom

With no fault, `read` returned its full count, but part of the buffer kept its old bytes: 18 of 107 reads beside a thread
that forked. Linux 6.12 and 7.3 were right.

## Cause

Every file is opened with `FOPEN_DIRECT_IO`. In 6.1, `fuse_get_user_pages` references the buffer's pages without pinning
them. After a fork, a store to any byte of such a page gives the parent a copy, and the reply goes to the old page.

## Fix

On kernels before 6.12 (FUSE 7.41), the node stores the data in the caller's buffer through `/proc/TID/mem` before it
replies. A copy from before that store receives it, and a later copy includes it. Processes with one thread are skipped.

The store must never reach another buffer. The node checks that the call's descriptor is this file, and that the request
is still unanswered after it has opened the address space. It never replies while the store is in progress.

Open: the buffer is unknown for io_uring, AIO, 32-bit programs, stacked filesystems, callers outside the node's PID
namespace, and callers that the node may not trace. Failing all of their reads would be worse than the race.

## Test

`ForkingReaderTest.ReadsGetTheirDataWhileAnotherThreadForks` runs in the guests. On 6.1, 120 of 120 reads were wrong
without the fix. With it, both forms of the original case pass (575 reads, 300 forks).
The expected failure `ForkingReaderTest.UnidentifiedReadsGetTheirDataWhileAnotherThreadForks` shows the remainder on 6.1.

## Cost

On those kernels, each read takes one read of procfs. That of a process with several threads also takes a thread and
two more copies. It was not measured.

## Failed attempts and wrong guesses

Two alternatives were rejected without a trial. Reads through the page cache would inherit the gaps of `sendfile`, and
`process_vm_writev` names a thread ID, which an `execve` can give to a privileged program.

A third, also without a trial, is to fail only a read during which its process has forked. The race starts in `fuse_get_user_pages`, before the request exists, and
ends within the node's own write of the reply, so no check by the node covers it. A comparison with the previous read would fail each first read after any fork.

## The kernel's source

In `fs/fuse/file.c` of Linux 6.1.197, `fuse_direct_io` calls `fuse_get_user_pages`, which uses `iov_iter_get_pages2`, and only then `fuse_send_read`. That sends the handle, offset, size,
flags and lock owner, but no address. After the reply it releases the pages and returns the count, without checking that they are still mapped. So a fork before the request is queued, or after the
node's last check, leaves no trace in the protocol, and only failing every such caller's reads would be sure. In 6.12.124 and upstream commit 637315cb400e the function uses `iov_iter_extract_pages`, which pins the pages.

## Closed by a refusal

A wrong byte is worse than an error, so before FUSE 7.41 a read now fails with EOPNOTSUPP if its process has had a second thread and the node cannot store into its buffer.
That is every read by io_uring, and threaded reads by AIO, 32-bit programs, overlayfs and callers that may not be traced. Any other system call that reads a file,
such as `execve`, `sendfile` or a copy-up, has a kernel buffer and is served. Requiring 6.12 would delete `read_buffer`, but exclude Debian 12's own kernel.

`ReadIntoAnUnknownBufferIsRefusedUnlessTheKernelPinsIt` and `ThreadedCallerCanExecuteAndSendAFile` replace the expected failure, and pass on Linux 6.1 and 7.3.
The first fails on 6.1 with the program of 8ce94b6. No test covers the 32-bit and overlayfs cases. A read whose descriptor another thread closes meanwhile is refused too.
