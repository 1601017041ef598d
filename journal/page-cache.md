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

## The size

Mappings and `sendfile` stop at the kernel's size, and an append takes its offset from it. The page lock
leaves before the change, when the new size is unknown, so a second lock is taken after growth.

- Only `FUSE_NOTIFY_STORE` raises the size. A stored byte could overwrite one in a dirty page, so the store
  is given an unmapped buffer: the kernel raises the size and then fails with EFAULT.
- An invalidation makes the kernel ignore the size in a reply that is due, so GETATTR stores it first.
- The offset of overlapping appends cannot be corrected. The kernel fixes it before it sends WRITE.

Following the size costs the appender a handoff. For 2,000 appends from two nodes and 4,000 from four, at
load averages of 65 to 90:

| Variant | Lock requests | Size updates | ms an append, 2 and 4 nodes |
| --- | --- | --- | --- |
| Size not followed | 4,260 to 4,808 | 0 | 0.6 to 0.9; 2.7 to 5.1 |
| Followed until eight updates went unused | 16,793 | 5,398 | 2.7; 6.3 |
| Also suspended for 1 s when appends overlap (chosen) | 8,030 | 996 | 2.1; 3.7 |

## Paused and killed daemons

The notifier process knows the end of the lease for each file with pages, and drops them then. Without that
timer `KernelOfAPausedNodeServesNoStalePage` reads old data. It cannot drop a dirty page, or those after it,
until the daemon accepts the write.

Callers had been seen stuck after the daemon and the notifier were both killed. Eight kills under a delivery
load did not reproduce that (30 ms at most). Killing a notifier that is blocked in the kernel does: it
cannot exit, its device keeps the connection alive, and nobody reads the request that it waits for. Callers
were still blocked after 30 s. A watchdog process, which never enters a notification, now fails the requests.
If all three processes are killed at such a moment, `umount -f` is still needed.
