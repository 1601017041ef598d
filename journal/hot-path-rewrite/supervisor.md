# A mount that outlives its node process

> Not in the product. This describes the [unreleased rewrite](README.md).

## Problem

When a node crashed, its mount gave ENOTCONN, and `local(8)` bounced 8 accepted messages in one kill
(`mail-servers.md`). Keeping the device open is easy. The work is in what the next process needs:
the kernel's node IDs and handles, the requests that had been read, and whether each had committed.

Failing those requests with EIO would not do, because Postfix also bounces after a failed write. So a
crash is turned into a fence. The rejoin already completes each call once, repeats buffered writes and
reclaims file locks, from a little memory. That memory now survives.

## Where the state lives

| Option | Result |
| --- | --- |
| The supervisor relays each request | Not built: two more context switches for each |
| Node IDs that encode the inode | Not built. There is one for each name, and lookup counts, open flags and requests would still be lost |
| `FUSE_NOTIFY_RESEND` | Not built. Linux 6.1 lacks it, and it does not say what has committed |
| The adapter's tables in shared memory | Not built. Each update would have to be valid at every instruction, and an upgrade could not change a table |
| A log in shared memory, folded by the supervisor (chosen) | One store publishes a record. The fold reads the FUSE protocol, so it knows no table of the adapter |

Two moments are in doubt: a `read` that has returned and is not published, and a reply that is logged and
not sent. An empty reply to the request's INTERRUPT tells whether the request still waits, and has no
effect. It behaves alike on Linux 6.1 and 7.3.

Cost, on a loaded machine:

| | Node | Supervisor |
| --- | --- | --- |
| Instructions for a delivery, in `fuse/restart`, which includes the `read` that was there before | 6,046 with a generic gather copy; 4,366 with one function for replies; 3,373 with `syscall` for `read` | |
| CPU for a delivery | 373 µs in all | 4.3 µs |
| CPU for 1,000 MiB in writes of 1 MiB | 664 ms in all, with no wait for the ring | 207 ms, to copy the undurable data. Its peak memory was 50 MiB |

## How soon the next process may join

All processes of a supervisor have one membership instance, so the first heartbeat abandons the old
admission, and file locks are kept as across a restart of the block server. That is safe only once the
kernel serves nothing of the old process. The supervisor waits for the longest timeout in any reply
plus a quarter lease, and for the old notifiers to drop the pages, or else for a whole lease.

| Longest stall of the other nodes, in the history checker | |
| --- | --- |
| Crash, when entries were cached for 100 ms | 0.69 to 0.75 s |
| Planned restart, which first serves without timeouts for that time | 0.14 to 0.26 s |
| Worst in two runs of 30 faults, with timeouts of 1 s, on a loaded machine | 2.6 s |

A planned restart is otherwise the same code as a crash.

## What went wrong

- The supervisor closed its socket to the old notifiers when it started the next process. One that still
  waited for a directory's lock took that for the end of the mount, and failed new requests.
- Waiting for those notifiers to exit cost a whole lease whenever an entry's expiry was blocked by an
  unanswered call. They now report when the pages alone are gone.
- `rmdir` returned ESTALE. The dead process had used the call's only retry, and the next one used it
  again. The fold now remembers those threads.
- Dirty pages were at first discarded with EIO. By reasoning, SQLite would then continue on an outdated
  WAL index, which it never syncs. The log now has the change count at which a node's pages are current.

## What remains

- The journal's undurable records do not survive. If the block server loses them too, the mounts are
  replaced, because a caller could otherwise rely on a lock file that no longer exists.
- Writes are repeated before the mount is served, so no process can be inspected then. After a lost
  file lock, the user ID decides whose writes are discarded.
- A listing continues from the cookies that it has returned. A rename to a later name cannot be told
  from a second hard link, so that gives ESTALE.

## Result

Postfix without a status filter, and Dovecot, exchanged 10,000 messages across 30 crashes with no
error in any log, no deferral and no duplicate.
