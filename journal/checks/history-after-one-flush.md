# Independent history check after the single flushes and `clock_mode`

By a model that wrote none of that code, on real mounts under Linux 7.3. All clusters shared six cores of a machine with a load average of 35 to 125,
so the runs say little about stalls. They found [241](../bugs/241-stopping-node-serves-old-pages.md), a stale `sendfile` on a stopping node that 8ce94b6 has too,
and [240](../bugs/240-log-rule-rejects-missing-majority.md), a false alarm of the history checker. Both are fixed.

## Promises

Instrument A is a separate recorder and checker in Python, with a TCP proxy on each link. Instrument B is [`tandemfs-history`](../../docs/history-checker.md).

| Promise | What A recorded and checked |
| --- | --- |
| Atomic, listings | Lookups of both names around each delivery, and listings of directories under renames and exchanges |
| Races | Racing renames onto 16 names are linearizable. One consumer claims each message. No unjustified errno, also while a supervisor replaces a killed node process |
| Durable, returned means done | Each run ends with a kill of all processes, a read of the final state and `fsck --verify-data`. Appends are stored once and in order |
| Fresh, fenced | Threads poll one cached value each, of 17 kinds: names, sizes, contents by `pread`, `sendfile` and a new mapping, times, modes, link counts, listings, permissions and `..` |
| One kernel inode for all names | Writes through one hard link are seen through the other, by inotify too |
| Directory times | The mtime rises with each change and never goes back |
| Open files | Replaced files keep their content, also across pauses of six leases beside a process that fills the volume |
| One current volume | An image that is 6 s older is refused, and the current one then loses nothing |
| Intact | After bits are flipped in the stopped image, reads give the right bytes or EIO |

Nodes, supervisors, lock servers and the block server were killed, stopped, paused, slowed and cut off, alone and together. For freshness, a node was cut off or paused
while the block server or all servers restarted, and a paused node resumed before its links.

## The checker fails when it should

- 25 of 26 changes of a recorded history were detected. The other concerns file locks, which only B exercised across faults.
- A program that was patched to ignore the end of its lease gave 8 stale reads in 10 faults. With only the trusted lease made endless there were none, because `has_lease` still stops the calls.
- Flipped bits gave 11 and 13 unreadable files in two runs, and fsck listed as many.

## Runs

501e195 has both single flushes, and 1ed2c2e adds `clock_mode`. In a mixed cluster each node draws its mode.

| Commit | Instrument | Clock mode | Nodes, mounts of each | Faults | Calls | Result |
| --- | --- | --- | --- | --- | --- | --- |
| e62654f | A, older images and damage | ping | 4, 1 | 7 | 38,590 | All 3 images refused |
| 501e195 | A, journals of 256 KiB | ping | 8, 2 | 46 | 93,300 | Passed |
| 501e195 | A | ping | 16, 3 | 19 | 100,252 | Passed. Calls took up to 4.4 s across repeated pauses of one node |
| 501e195 | B, seed 24001 | ping | 8, 1 | 30 | 253,378 | Passed |
| 1ed2c2e | A, freshness, lease of 1 s | continuous | 5, 2 | 56 | 107,044 | Passed |
| 1ed2c2e | A, the same | stoppable | 5, 2 | 38 | 70,332 | Passed |
| 1ed2c2e | A | continuous | 8, 2 | 30 | 129,203 | Passed |
| 1ed2c2e | B, seed 24002 | continuous | 8, 1 | 40 | 443,986 | Passed |
| 1ed2c2e | B, seed 24003 | continuous | 12, 1 | 36 | 533,794 | Passed |
| 8a80570 | A, older images and damage | continuous | 4, 1 | 4 | 35,116 | All 4 images refused |
| 8a80570 | A, full volume | continuous | 4, 1 | 7 | 8,328 | Passed, with 1,187 reads of held files |
| 8a80570 | A | continuous | 16, 3 | 25 | 96,383 | Passed |
| 8a80570 | B, seed 24004 | stoppable | 8, 1 | 24 | 194,635 | **Bug 240** |
| 8a80570 | A | mixed | 8, 2 | 26 | 119,330 | **Bug 241** |
| With the fix of 240 | B, seed 24004 | stoppable | 8, 1 | 24 | 200,220 | Passed |
| With both fixes | A, many stops of nodes | mixed | 8, 2 | 25 | 96,148 | Passed |
| 59bd733 | A | continuous | 8, 2 | 22 | 51,409 | Passed |
| 59bd733 | A | stoppable | 8, 2 | 25 | 30,656 | Passed |

In the last run, two supervisors exited because their node process was killed before its first mount.
One earlier run of A reported a stale `..`. Its writer had mistaken ENOTCONN for a missing name, and had recorded a move that it never made.

## Open and not covered

- In the run of bug 240, a directory move took 6.3 s around the return of a stopped lock server, and other isolated faults stalled calls for up to 3.4 s.
  Three clusters shared the cores then. With two, the same seed stalled for at most 2.3 s. The cause was not established.
- No machine's clock was stopped, and no disk lost unflushed writes: a kill of the block server leaves the host's cache intact. So these runs cannot show a missing flush.
- No power fence, systemd, failover, preload library or directory of millions of entries.
