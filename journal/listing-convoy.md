# A large listing stalled every mailbox of its mount

## Problem

The first READDIR waited for the whole scan, under the directory's lock. A rename into that directory then waited while it held the mount's rename mutex.
One process listed 200,000 entries repeatedly while another delivered into them, and an unrelated mailbox fell from 232 to 7 deliveries a second.

## Options

| Option | Result |
| --- | --- |
| Scan in OPENDIR | POSIX allows it, but it loses mail for pollers. Dovecot calls `opendir`, then `fstat`, and lists again only once that mtime has changed. A message that arrives during the scan would be in the mtime and not in the listing |
| Scan in OPENDIR, and read the changed buckets again in READDIR | At 40,000 deliveries a second, most of 30,000 buckets change during one scan, so nothing is gained |
| Return entries while the scan runs | After a fence the scan starts again, and a rename within the directory may have crossed its position. With hard links, the entries already returned do not tell whether a name is new |
| Hold the renames into the directory before they take the kernel's locks | A rename that is already queued for the mutex sends no further request first. It also stops the deliveries into that directory |
| Scan in the GETATTR that follows OPENDIR | Built, and reverted: it gave [stale listings](bugs/300-rewound-listing-is-stale.md) |

The others were rejected on paper.

## The reverted design

glibc's `opendir` ends with an `fstat`, which holds no kernel lock. For a directory with index pages, the node reads the attributes, scans, and only then replies
with those attributes. A second `fstat`, such as Dovecot's, scans again if the change time has moved. So the listing is never older than a time that its reader has seen.

The first READDIR uses that pass if the change time is still the same, which is exact. If the directory changed during the scan, it also uses the pass for 0.1 s.
Only then does the pass begin at `opendir` and not at the first `readdir`. A third GETATTR by the thread, or a permission check of a busy directory, discards the pass,
so a program sees its own change. An `open` of the directory without `O_NONBLOCK`, as for `fsync`, starts no scan.

The wrong guess was that POSIX permits this. It does after `opendir`, but a `rewinddir` before the first `readdir` is invisible to the node. No pass may begin before its first READDIR.

One run on a loaded machine, in deliveries a second of the unrelated mailbox: 433 without a listing, 255 while another node delivers into the listed directory, and 232 while the same mount does.
