# Independent history check after the directory cache

By a model that wrote none of the code under test, on real mounts under Linux 7.3, on a shared machine with a load average of 20 to 145. It aimed at the changes since 2934d10:
the directory cache, the early reply to CREATE, inherited confirmations, the transaction core, the FUSE dispatch, host groups and libtandemfs.
No run lost data. The same model wrote the three fixes.

| Bug | Found by | State |
| --- | --- | --- |
| [300](../bugs/300-rewound-listing-is-stale.md): a listing missed a returned rename | Reading the diff | Fixed |
| [301](../bugs/301-rename-hides-its-source.md): ENOENT or EISDIR for a valid rename | Instrument C | Fixed |
| [302](../bugs/302-second-restart-gives-estale.md): ESTALE for a rename of a directory | Instrument C | Fixed |
| [303](../bugs/303-einval-for-a-removed-descendant.md): EINVAL instead of ENOENT | Instrument C | Open |

## Promises

Instrument B is [`tandemfs-history`](../../docs/history-checker.md). A and C are separate recorders and checkers in Python, with a TCP proxy on each link.
Their mounts survive every fault, so they excuse no errno. B found none of the four bugs: its listings start at `opendir`, and it tests fewer kinds of directory renames.

| Promise | What was recorded and checked |
| --- | --- |
| Fresh, fenced | A: 18 registers in directories that are polled until the kernel caches them. One writer each exchanges, replaces, moves, removes or creates a directory, or changes its mode, owner, ACL, attribute, times, entries or a symbolic link. Readers use paths, descriptors, `..`, `O_PATH` and another user. Some run under `SCHED_IDLE`, and new ones start after each change |
| Directory mtime | A: it rises with each change, never goes back, and is equal on all mounts afterwards, also after a shared period |
| Atomic, listings | A: deliveries by rename, link and put, with names `SECONDS.UNIQUE.HOST` of own, common and random hosts. Listings of `new/` and `cur/` during splits, up to 21,581 entries and half of them rewound, omit and repeat nothing |
| Races | A: puts and renames onto three names are linearizable with reads and gets. One of the exclusive creates and puts of a name wins, and one claim of a message. C: 12 calls of three threads on a tree whose entries were just cached have a serial order |
| Durable, returned means done | A: after a final kill of all processes, each message has its name, content, mode and the inode number that its `open` returned. `fsck --verify-data` passes |
| File locks, appends, space, stalls | B only |

Faults: kills of node processes, lock servers and the block server; pauses, slowdowns and partitions; a node that resumes before its links.
A *power loss* shuts the array's ext4 down without a flush (`EXT4_IOC_SHUTDOWN`), alone or with all processes.
A *freeze* pauses a node past its lease and subtracts that time from its `CLOCK_BOOTTIME`, which tests the skipped pings.

## The checkers fail when they should

- A detected 27 of 27 changes of a recorded history, and bug 300 on the program that had it.
- One freeze of a node that wrongly declared `continuous` gave 576 stale reads. 19 freezes with `stoppable` gave none.
- C detected one inverted result in 98% of its bursts, and its model accepted 40 bursts on a local filesystem.

## Runs

"Entries" are timeouts that the kernel was given and that were revoked (`fuse.cached_entries`, `fuse.revoked_entries`). "Creates" were lost after their early reply and repeated.

| Commit | Instrument | Clock mode | Nodes, mounts of each | Faults | Calls | Entries | Creates | Result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| a4bca1e | B | stoppable | 4, 1 | 24 | 409,085 | 1,780; 932 | | Passed |
| a4bca1e | B | continuous | 4, 1 | 24 | 340,740 | 1,385; 756 | | Passed |
| a4bca1e | A | continuous | 3, 2 | 0 | 209,888 | 4,522; 2,644 | | **300** |
| 5327c9d | A | continuous | 4, 2 | 24 | 382,204 | 7,496; 4,248 | 1 | Passed |
| 5327c9d | A | stoppable | 4, 1 | 14 | 242,214 | 4,416; 2,073 | | Passed |
| 5327c9d | C | continuous | 4, 1 | 0 | 9,504 | 4,066; 2,897 | | **301**, **303** twice |
| While fixing 301 | C, two runs | continuous | 4, 1 | 0 | 31,080 | 14,937; 9,637 | | **302** |
| fa7cb09 | A, lease of 1 s | stoppable | 4, 2 | 47 | 472,921 | 13,810; 10,845 | 14 | Passed |
| fa7cb09 | C, lease of 1 s | mixed | 4, 1 | 57 | 24,168 | 8,386; 6,657 | | Passed |
| fa7cb09 | C, mostly exchanges | continuous | 3, 1 | 0 | 8,340 | 1,504; 1,089 | | Passed |
| 2934d10 | C, without the cache | continuous | 4, 1 | 0 | 35,328 | | | Passed |
| 4eba44f | B | stoppable | 8, 1 | 24 | 696,468 | 2,920; 1,603 | | Passed |
| 4eba44f | B | continuous | 8, 1 | 24 | 846,533 | 2,861; 1,563 | | Passed |
| 4eba44f | A | continuous | 4, 2 | 25 | 508,168 | 7,462; 4,449 | 1 | Passed |
| 4eba44f | A | stoppable | 4, 2 | 18 | 513,174 | 10,149; 5,580 | 5 | Passed |
| 4eba44f | C | continuous | 4, 1 | 0 | 18,144 | 8,304; 5,657 | | **303** |
| 4eba44f | C, lease of 1 s | mixed | 4, 2 | 23 | 12,360 | 6,065; 4,480 | | **303**, EBUSY twice |
| 368acb4 | B | continuous | 16, 1 | 20 | 626,982 | 3,512; 1,792 | | Passed |
| 368acb4 | B | stoppable | 8, 1 | 16 | 366,648 | 1,634; 896 | | Passed |
| 368acb4 | A | continuous | 4, 2 | 17 | 284,787 | 5,585; 4,201 | 16 | Passed |
| 368acb4 | A | stoppable | 4, 2 | 12 | 313,933 | 6,538; 3,405 | | Passed |
| 368acb4 | C, lease of 1 s | mixed | 4, 1 | 18 | 8,892 | 3,360; 2,914 | | Passed |

The runs of A with `continuous` had 3,669 to 6,535 attribute periods each. The longest stall of a survivor in an isolated fault of a node or lock server was 2.7 s (B).

## Corrections of the instruments

- A's first run expected EACCES under mode 0750 from a reader in the directory's group. Another ended because its array could not be mounted again.
- C first required Linux's choice among several errors that apply, and reported four calls, such as ENOTDIR instead of EINVAL for a directory onto a file inside itself.
  POSIX permits either, and C now does too.

## Open and not covered

- EBUSY for a rename onto a name from which directories are being moved is a [documented limit](../../docs/posix.md#limits). It needs a spent restart,
  and the cache has raised the restarts from 2 to about 500 in a run of C. So it has probably become more frequent.
- A freeze stops only the node's clock, not the kernel's. A power loss keeps the direct writes that reached the loop device, and tears no sector.
- Not covered: more than 16 nodes, the peak rate, directories of millions of entries, Linux 6.1 and 6.12, io_uring, mounts below moved directories, batches of several operations,
  snapshots, `watch`, failover, damage and older images.
