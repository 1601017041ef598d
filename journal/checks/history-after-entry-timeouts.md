# Independent history check after the callers' entry timeouts

By a model that wrote none of the code under test, on real mounts under Linux 7.3, on 32 shared CPUs with a load average of 100 to 470. It aimed at the changes since 95a7ccd:
the callers' entry timeouts, which were [removed again](../entry-timeouts.md) meanwhile, the skipped pings, shared appends and scans, held buckets, record pacing, slow links, reloads and `buffered_writes`.
No run lost data that the documents promise to keep. The same model wrote the fixes of 421 and 422.

| Bug | Found by | State |
| --- | --- | --- |
| [420](../entry-timeouts.md): a caller that stayed in the kernel stalled another node's rename for 13 s | Reading the diff | Gone with the feature |
| [421](../bugs/421-einval-for-a-replaced-descendant.md): EINVAL instead of ENOENT, also in the last release | Bursts | Fixed |
| [422](../bugs/422-close-hides-lost-buffer.md): `close` returned 0 for lost buffered writes | Reading the diff | Fixed |

## Promises

B is [`tandemfs-history`](../../docs/history-checker.md). The others are workloads of a separate recorder and checker in Python, whose mounts survive every fault, so they excuse no errno for a lost mount.

| Promise | What was recorded and checked |
| --- | --- |
| Fresh (P4), fenced (P5), moved directories | *Cells:* directories older than 5 s are exchanged, moved, replaced, removed and created, or get another mode or ACL, on any mount. Each lookup must match a state of its interval, and none older than an earlier lookup's. Callers use `O_PATH`, full paths, io_uring, new threads or another user, and sleep, spin, starve, or are stopped and killed |
| Races (P2), no cycle, no spurious error | *Bursts:* 12 renames, exchanges, `rmdir`, `mkdir` and lookups of three mounts on a tree of old directories have a serial order that ends in the final tree. B: renames onto one name, also across lock-server failovers |
| Atomic (P1), listings | *Listings:* nine processes, which share scans, rewind and are killed, list 24 files that are being renamed among 900 others. All listed names must have existed at one instant of the pass |
| Appends, returned means done (P6) | *Appends:* 60 bytes to 900 KB, by writers that often are alone with the file. After a kill of all processes each is there once, whole and in real-time order. A later `stat` counts it |
| Durable (P3), intact (P7), and the limits of [buffered writes](../../docs/buffered-writes.md) | *Buffered files:* written in parts, then synced, closed, renamed or linked, also by other nodes and on a full volume. No reader gets old data, and a published file is whole. EIO needs a fault of the writer's node or of the array, or ENOSPC, and no successful `fsync`, `close`, `rename` or `link` |
| Directory mtime, file locks, inode numbers, space, short stalls | B only |

Faults: kills, pauses, slowdowns and reloads of node processes, kills and slowdowns of lock servers, and kills of the block server. A *freeze* pauses a node past its lease,
subtracts that time from its `CLOCK_BOOTTIME`, and drops its packets until 0.3 s after it resumes. Each run ended with fsck, which passed.

## The checkers fail when they should

- Cells: a program that ends no entry timeout gave 804 stale lookups. Four freezes of nodes that wrongly declared `continuous` gave 32.
- Changed records were detected in 176 of 180 bursts, and in every listing, appended file and read of a buffered file, 20 for each run.

## Runs

All rows but those of B and of 64 nodes sum several runs, in both clock modes, with 3 or 4 nodes.

| Commits | Instrument | Faults | Recorded | Coverage | Result |
| --- | --- | --- | --- | --- | --- |
| a86e7f0e to 1a3b16bc | Cells | 120 | 754,125 lookups | 32,490 timeouts, 1,407 waits for a pending lookup | Passed |
| a86e7f0e to 1a3b16bc | Bursts | 45 | 7,551 bursts | Half of the entries were cached in the last 1,273 | **421** once; the documented EBUSY once |
| 97a08ff1, 40e7bba8 | Cells | 65 | 327,370 lookups | 9,719 timeouts, 5,699 revoked | Passed |
| 97a08ff1, 40e7bba8 | Bursts | 17 | 594 bursts | Two thirds of the entries were cached | Passed; EBUSY once |
| a86e7f0e to 97a08ff1 | Listings | 56 | 24,321 passes, 15,851 renames | | Passed |
| a86e7f0e to 97a08ff1 | Appends | 60 | 17,339 appends | | Passed |
| a86e7f0e to 40e7bba8 | Buffered files | 190 | 109,485 calls | 433 files lost as documented, 871 ENOSPC | Passed |
| a86e7f0e | B, 4 nodes, each clock mode | 24; 24 | 196,825; 328,722 calls | Absorbed renames, revoked entries | Passed |
| f1d168e5 | B, 8 nodes, faults of lock servers and node kills | 24 | 529,355 calls | Absorbed renames, held buckets | Passed |
| 97a08ff1 | B, 6 nodes, `stoppable` | 24 | 103,610 calls | | **Failed** `healthy-node-fenced` |
| 40e7bba8 | B, the same seed | 24 | 218,862 calls | | Passed |
| 97a08ff1; 40e7bba8 | B, 64 nodes with 3; 1 threads and no rate limit, 268,000 entries | 2; 2 kills | 1,042,018; 821,654 calls in about 27 s | | No wrong result, but **6; 1 searches undecided** |

- **The failed run** overlapped a 64-node cluster that raised the load average to 466. In those two minutes one node without a fault was fenced, and a survivor stalled for 17.9 s. Outside them,
  no isolated fault of a node or lock server stalled one for more than 2.3 s in the runs of 4 to 8 nodes. Starvation is the likely cause, but is not proven.
- **With 64 nodes, the kills stalled survivors for 3.0, 4.5, 3.8 and 2.2 s,** at a load average near 200 and with no discount for the machine's delays. That exceeds the 3 s, and is no measurement of them.
- The search of the second history gave up on one register, and decided all names. That of the first had not ended after five minutes. With a bound of 30,000 states instead of 4 million, it gave up on two groups of names and four registers.

## Corrections of the instruments

- The first freeze dropped no packets, so the node learned of its fence at once, and the control passed. 8 freezes in the table are of that kind.
- A mount grants no entry timeout for about a second after it has followed a move, so only 5% of the first bursts' entries were cached. The changes now come in batches.
- The first two controls with a planted bug passed. Their counters showed that the program lacked the bug.
- The 64-node kills were first entered as `kill`. The mounts had survived, so the checker took their fences for those of healthy nodes. They are now `stop`.

## Changes of existing tests since 95a7ccd

No fault test has a weaker limit, timing, workload or seed. The expected failures for bugs 36, 303 and 331 became assertions with the same limits. The removed tests belong to removed features.

| Test | Judgment |
| --- | --- |
| `CountBudgetTest` | Looser: 19 and 28 requests instead of 16, the price of [331](../bugs/331-late-attribute-timeout.md). Another user's directory is now counted only with `stoppable` |
| `LegacyChecksumTest.SmallFileIsVerifiedAsAWholeWithOneRead` | "Four of five reads" excused the first, which was the tested one. It now counts each node's first read |
| `DirectoryCacheTest.MoveEndsATimeoutWithoutWaitingForIt` | Slightly weaker: one attempt without a wait suffices. Each attempt still checks the results |
| The checker's rule `log` | It accepts a replaced block server's refusals, also in a run without a standby, where no line needs that |
| `RestartTest.SuccessorRefusesAnImageWithoutItsDurableRecords`, `WriteQueueTest` | As strict: the changes keep them on the paths that they test |
| `BusyDirectoryTest.PausedNodeFollowsNoEntryPastItsLease`, `SnapshotTest`, `LargeListingTest` | Stricter |

## Not covered

- 2 million entries, the rate of the main job, and a kill that is known to fall within a rename at 64 nodes. The recorders' 30,000 to 38,000 calls a second are mostly reads.
- A stopped virtual machine: a freeze stops only the node's clock. Power loss, the standby, snapshots, mounts below moved directories, and Linux 6.1 and 6.12.
- The return of locks behind a slow link: `lock.client.slow_link_evictions` never rose. The kernel has no netem, so two runs that needed it ended before their audits. Record pacing was reached, and a slow lock server handed its shards over 17 times.
