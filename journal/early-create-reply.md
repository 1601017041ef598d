# A create waits outside its directory's lock

## Problem

Linux holds a directory's lock exclusively from the LOOKUP of a new name until the reply to CREATE, and a rename holds the same lock. With one
`tmp/`, a mount therefore spent two flushes in series for each delivery. At 1 ms each, that alone excludes 625 deliveries a second.

## Design

With `default_permissions` and an attribute timeout of 0, `do_open` calls `may_open` after it has unlocked the parent, and `fuse_permission` then
sends GETATTR for the new inode. The node answers an exclusive CREATE once the record is appended, and holds every request for that node until the
record is durable (`handlers/pending_creates.h`). Lookups of the name, and listings and stats of the parent, waited for the record already.
So `open` still returns a durable file, and nobody sees it earlier. Only the local `IN_CREATE` comes earlier.

The kernel does not document that GETATTR. Each node process checks it on a private mount, and waits in CREATE if it is missing.

| Event between the two requests | Result |
| --- | --- |
| A fence or a crash, and the record took effect | GETATTR is answered as usual |
| The record was lost | GETATTR runs the create again. The kernel's node gets the new inode, whose number the reply carries |
| That repetition fails, for example because another node has taken the name | GETATTR gives the error, and `open` returns it |
| The record was lost, and another request comes first, from auditing or a fanotify listener | It finds an empty file, or gets ESTALE. Only that GETATTR decides ([bug 659](bugs/659-lost-create-with-auditing.md)) |
| The caller is killed before its GETATTR is read | RELEASE follows. A lost create is not repeated, so no file appears after its creator has exited |

The CREATE's restart record outlives its reply. The next process keeps it only if the handle is open and the creator's GETATTR is unanswered.
Without that condition, a crash directly after a repetition had returned EEXIST would create the file for a call that had failed.

## The mock that decided it

A mock FUSE server with a 1 ms flush and no filesystem work came first. These are deliveries a second of one mount with 16 threads and shared directories,
as medians on six CPUs of a shared machine with Linux 6.18. Load spikes cost up to 30%.

| Mock | Wait in CREATE | Wait in GETATTR |
| --- | --- | --- |
| Nothing cached; flushes overlap | 410 | **770** |
| Directories cached | 410 | 745 |
| Cached; each negative LOOKUP takes 0.1 ms | 370 | 610 |
| Cached; one flush at a time | 295 | 510 |
| The same, but other changes wait up to 0.5 ms for a RENAME to start the flush | 335 | 690 |

That leaves 0.3 ms of slack for each delivery at 625 a second. So a RENAME must not queue behind another flush, and most lock round trips must stay outside the kernel's locks.

## Options

| Option | Why not |
| --- | --- |
| Answer a lost create with ESTALE, so that the kernel repeats `open` | The kernel retries once, and the path walk may have used that retry |
| Answer CREATE before the transaction, and give every error in GETATTR | It also takes a lock round trip out of the kernel's lock, but LOOKUP has already fetched that lock. Each ENOSPC or EDQUOT would raise an `IN_CREATE` |
| Let the filesystem repeat a lost create by itself, as it does other calls | The file could appear after a killed caller has exited |
| Also answer creates without `O_EXCL` early | The repetition could find another file, which only the kernel may check and truncate. Maildir software uses `O_EXCL` |
| Probe through the real mount | It needs hooks in three handlers, raises an event, and keeps the mount busy |

## Tests

`PendingCreateTest` has a power loss, a fence and a restart between the two requests, each with a record that is lost or kept, on Linux 6.1, 6.12 and 7.3. The simulator's client creates files in
the same two steps, and the planted bug `kIgnoreLostCreate` reports a lost record as durable. No test kills a caller before its GETATTR is read.
[serial-section.md](serial-section.md) has the gain.
