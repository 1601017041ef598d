# 822: a copy into a get's buffer continues after `umount --force`

**Open. Found by** the tester of [bug 820](820-calls-after-forced-unmount.md).

A helper thread copies a get's data into the caller's memory, up to 2 MiB at a time. If the connection is aborted during that copy, the call returns and the copy continues. A page fault
in the buffer prolongs it. From reading, the same holds for a direct read's buffer before Linux 6.12, and for a copy that a stop [abandons](624-stop-with-waiting-watch.md).

**Cause.** The kernel ends the call without the node, and no check can be atomic with `process_vm_writev`.

**Tried.** The check before each copy, which removed the wait for locks and for the array from the window. A fix needs the data in the reply, which the kernel limits to 16 kB for this ioctl, or a library
that gives the node a private buffer and unmaps it after an abort. That costs each large get a copy.

**Test.** `NodeStopTest.AbortEndsACopyThatHasStarted` is expected to fail.
