# 822: a copy into a get's buffer continued after `umount --force`

**Found by** the tester of [bug 820](820-calls-after-forced-unmount.md).

**Symptom.** A helper thread copies a get's data into the caller's memory, up to 2 MiB at a time. If the connection was aborted during that copy, the call returned and the copy continued. A page fault
in the buffer prolonged it. From reading, the same held for a copy that a stop [abandons](624-stop-with-waiting-watch.md).

**Cause.** The kernel ends the call without the node, and no check can be atomic with `process_vm_writev`.

**Options.**

| Option | Verdict |
| --- | --- |
| The data in the reply | The kernel limits this ioctl to 16 kB |
| A private buffer that the library leaks after an abort | Not built. It copies each file again, and a bad address would give SIGSEGV instead of EFAULT |
| A flag in the caller's memory | Not built. It stays set if the node dies during the copy |
| A file lock that the helper holds | Chosen. The kernel releases it with the helper |

**Fix.** Each channel has a memfd. The helper opens it through procfs, locks the offsets that equal the buffer's addresses, and copies only if the file has no seal. After an abort the library seals the
file and waits for that lock. So either the helper sees the seal, or the call waits for the copy, as a `read` waits for its page fault.

**Failed attempt.** The helper first polled the FUSE device instead of reading a seal. It has a descriptor table of its own, without that device, so that it cannot keep a killed node's connection open.

**Test.** `NodeStopTest.AbortedGetReturnsOnlyAfterACopyThatHasStarted` replaces the expected failure, which required the call to return while the copy was blocked. Without the library's wait, both of its checks fail.

**Cost.** A descriptor for each channel, and seven system calls for each group of up to 128 gets. Puts and removals are unchanged. A node of 502501e2 rejects the new flag, so the library then reads by system calls.

**What remains.** A program that still runs the earlier library takes no lock. From reading, the node's early copy into a direct read's buffer before Linux 6.12 can also outlast an abort. No code of ours runs in that caller.
