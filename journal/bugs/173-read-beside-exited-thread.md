# On Linux 6.1, `read` missed its buffer if the forking thread had exited

## Found by

An independent tester of the fix of `163-read-during-fork.md`.

## Symptom

A thread forked, stored next to another thread's read buffer, and exited before the node replied. The read returned its
full count without the data, in 5 of 5 runs. It was right in all 5 if the thread stayed.

## Cause

The node did not fill the buffer of a process that had one thread at the time of the reply.

## Fix

Only another thread's page fault copies a page of the buffer, and a process's fault counts include those of its exited
threads. The node now skips a process only if it has one thread, and that thread has taken all of its faults.

## Test

`ForkingReaderTest.ReadGetsItsDataAfterTheForkingThreadHasExited` keeps the node paused until the thread is gone. On 6.1 it
read zeros without the fix, and passed 11 of 11 runs with it. The original case had no wrong read in 5.

## Cost

On kernels before 6.12, a read by a process with one thread takes a second read of procfs. A process whose other threads
have exited pays as if it still had them. Neither was measured.

## Failed attempts and wrong guesses

The first test read in the test's own process, and passed without the fix: the fixture has a thread of its own.
