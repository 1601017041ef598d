# The FSYNC request

## Problem

Every call that changes anything is durable on return, so FSYNC has nothing to write. It still costs a
delivery one FUSE request, one transaction and, with a stoppable clock, one ping. It is outside the
kernel's directory locks, so it costs CPU time and latency but does not lengthen the serial section.

## Options

`CountBudgetTest`, for one delivery:

| Option | Requests: top level, Maildir | Pings | Verdict |
| --- | --- | --- | --- |
| Serve FSYNC as a query (chosen) | 22, 40 | 17, 36 | |
| ENOSYS for FSYNC and FSYNCDIR ([patch](../experiments/no_fsync/changes.patch)) | 21, 39 | 16, 35 | Loses a promised error |
| Reply at once, without a transaction | 22, 40 | One fewer | Not built. A node that has not noticed its fence would answer a former lock holder |
| ENOSYS until the mount's first file lock | | | Impossible, as shown below |

## What ENOSYS changes

After one ENOSYS, `fuse_fsync` (`fs/fuse/file.c`, Linux 6.1 and 6.12) sets `no_fsync` for the whole
connection, and `fuse_dir_fsync` sets `no_fsyncdir`. Nothing resets them, and they outlive a restart of
the node's process.

| Case | With ENOSYS | Promise lost |
| --- | --- | --- |
| Returned writes; a directory's entries | Durable already | None |
| Shared mappings | Refused, so the kernel has no dirty page | None |
| A fenced or restarting node | `fsync` returns 0 without waiting, which is true | None. No later version could buffer writes on an inherited connection |
| A process that has lost a file lock and is not killed | `fsync` returns 0 | [Each of its calls fails with EIO](../docs/locks-and-mappings.md#lost-locks) |

No test covered the last case, and the first guess was that the request had no function left.
`FormerHolderTest.ProcessThatTheLockerMayNotSignalIsRefusedAndNotKilled` now calls `fsync` before and
after the loss. With the patch, the second call returns 0.

That result corrupts nothing: the writes that it confirms were made under the lock, and the next write
still fails. But it narrows a statement of the manual to save one request of 22, so the request stays.
The patch has the narrower statement, and needs that assertion changed.
