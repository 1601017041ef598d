# The kernel's page cache

## Problem

Mappings use cached pages without a request, and so do `sendfile` and `splice` on Linux 7.3 (6.12 calls
`copy_splice_read` for direct I/O). The first design dropped spliced pages 1 ms after their READ and polled
mapped files every 100 ms. It served stale data for that long, or throughout a pause, and shared mappings
had to be refused.

## Which lock covers the pages

| Option | Verdict |
| --- | --- |
| The inode's lock | Deadlocks. An invalidation waits for pages under READ and writes dirty ones, and both need that lock |
| Invalidate after the write, before it returns | Not built. A dirty page that is written later overwrites the write |
| Keep a copy of each page and write only changed bytes | Not built. Unbounded memory, and atomic instructions still break |
| A second lock, below all others (chosen) | Nothing that an invalidation waits for needs it. In exclusive mode it makes shared mappings coherent |

The daemon sees neither `mmap` nor the first store to a page, so it takes the lock exclusively whenever the
kernel inode is open with `O_RDWR`. A change skips the lock if the inode's grant had no other holder, even
of a reference. That is so for every delivery.

**A READ can block the invalidation**, because its page is locked while it waits for the lock that is
leaving. Such a READ is served after 1 ms, and its range is dropped again. Two versions were wrong:

- A thread that faulted again at once blocked every later round too. The real-mount tests passed, and the
  model kernel of the simulator livelocked. Pages with a waiting READ are now left out of the next round.
- A READ that was served this way under the shared mode could be dirtied, and its write-back then waited for
  the lock. The upgrade now precedes the reply to OPEN.

A node keeps the lock for 1 ms after its first fill, so that the faulting thread gets to use the page.

**An exclusive unlock writes the file's dirty pages**, although other nodes' mappings would fetch them. If
the node then died, SQLite's WAL index would forget a transaction that had committed.

## Changes through the holder's own kernel inode

These skipped the lock and relied on the kernel, which invalidates the range before and after a direct write
(`fuse_direct_io`). A fault in between fills the old bytes, a store dirties the page, and the second
invalidation writes it over the completed write. The tests lost a `pwrite` within 12 rounds and an
`open(O_TRUNC)` within 8; the history checker lost a punched hole. Linux 6.1 does not invalidate at all.

| Option | Verdict |
| --- | --- |
| Take the page lock for every change | Not built. Each write of LMDB or SQLite would drop the whole mapping |
| Patch recent writes into a write-back | Not built. It undoes a later store to the same bytes |
| Drop the range, and hold its fills until the commit (chosen) | One invalidation, and only if the range was filled. The transaction checks the range under the inode's lock, because a fill that unblocks an invalidation passes the barrier |

The first version livelocked once in four minutes of the history checker. A held fill kept asking for the
page lock, and the write yielded to that request each time. Only truncations and write-backs now yield.

`ftruncate` cannot wait for a write-back (`fuse_do_setattr` calls `fuse_set_nowrite`) and need not: the
kernel crops those that are queued. The node also crops each write-back to the true size.

## Dirty pages after a fence

They are written only if the inode's change count is the expected one. That value was raised before the
commit. A write-back that the fence then cancelled left it one too high, exactly one remote write matched it,
and `new.` became `old!`. The test that should have caught this had opened the file on the second node
first, so the write-back was still waiting for the inode's lock when the session ended. Raising the value at
the commit would not suffice, because a fence also loses commits. At the end of a session it now falls back
to that of the last change that returned. If that was a buffered write and is lost, its descriptors fail anyway.

A refused page also marks the inode incomplete. `munmap` has no way to report the error, and the file could
otherwise be renamed into place without the store.

## Write-backs before Linux 6.16

Until commit 0c58a97f919c the kernel copies a dirty page and ends its write-back at once
(`fuse_writepage_locked`), so neither an invalidation nor `munmap` (`fuse_vma_close`) waits for the request.

- After an invalidation the node sends an empty `FUSE_NOTIFY_RETRIEVE`. Its reply is queued behind those requests.
- On 6.12 a remote `read` after `munmap` returned the old byte. Taking the page lock for all reads would cost
  each consumer a round trip. Such a kernel's node now sets a word in the inode before the first page that can
  be dirtied, and only reads of those files take the lock. The word is never cleared.

The size has [its own entry](kernel-size.md).

## Paused and killed daemons

The notifier process knows the end of the lease for each file with pages, and drops them then. Without that
timer `KernelOfAPausedNodeServesNoStalePage` reads old data. It cannot drop a dirty page, or those after it,
until the daemon accepts the write (`invalidate_inode_pages2_range` in `mm/truncate.c`, `fuse_launder_folio`).

A node that abandons its admission, or reports after a block-server restart, frees its locks before its lease
ends. It first waits for its invalidations, for at most a sixteenth of the lease, because one that has met a
dirty page cannot end before the rejoin.

Callers had been seen stuck after the daemon and the notifier were both killed. Eight kills under a delivery
load did not reproduce that (30 ms at most). Killing a notifier that is blocked in the kernel does: it
cannot exit, its device keeps the connection alive, and nobody reads the request that it waits for. Callers
were still blocked after 30 s. A watchdog process, which never enters a notification, now fails the requests.
If all three processes are killed at such a moment, `umount -f` is still needed.

Shared mappings, and with them dirty pages, [have since been removed](no-shared-mappings.md).
