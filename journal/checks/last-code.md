# Independent check of the last code

By a model that wrote none of the product, under Linux 7.3. The same model added [`bench/peak-history`](../../docs/history-checker.md), and the checker's
faults `node-process-kill`, `node-reload` and `node-slow-link`.

## Promises

| Promise, and where it is made | Checked here by |
| --- | --- |
| Atomic renames, also if the renaming node crashes while others cache the names of 2 million entries (the job; P1) | The history at the peak |
| Races end in one order without a spurious error (the job; P2) | All histories, and the benchmark's 2% of racing renames |
| A call that has returned survives all crashes and a power loss, and is never undone or repeated (the job; P3, P6) | All histories; power losses on separate machines and of an emulated disk |
| A later lookup on any node sees a call that has returned (the job; P4) | All histories, in both clock modes; restarts with cached entries and pages |
| A node that is cut off is fenced first, and calls stall but are never wrong (the job; P5) | Pauses, partitions and slow links |
| Reads return what was written (P7) | Every read of every load is compared |
| Listings, directory moves and times, inode numbers, appends, file locks, space, puts ([guarantees](../../docs/guarantees.md)) | The history checker's rules |
| A standby and a reload fail no call; short stalls (guarantees) | Histories under those faults |
| Open files, ENOSPC, corruption, refused images, repair, POSIX behavior (guarantees) | The reproductions of earlier bugs, and `DifferentialTest` |
| Volumes of 618acc0, f7b7a14 and 8ce94b6 open whole | `CompatibilityTest` |
| Snapshots, scrub, `usage`, import, `watch`, `buffered_writes`, the package and the rates (README) | Not here: see the earlier checks |

## The checker fails when it should

Its 53 unit tests pass. A program with one [planted bug](../../src/base/planted_bug.h) at a time then ran on real mounts, with 4 nodes, `--writers` and 4 or 8 faults.

| Planted bug | Rules that failed |
| --- | --- |
| `kRegrantBeforeReplay` | `linearizable` of four registers, `file-lock`, `errno`, `fsck`, `log`, `space` |
| `kReturnBeforeDurable` | `linearizable`, `append`, `errno`, `delivery-load` |
| `kKeepCachedEntries` | `linearizable (tree)` |
| `kReplayIgnoresVersion`; `kKeepPageAfterRevocation` | `fsck`, `progress`; `log`, `progress` |
| `kSkipListingLock` | `listing` with `--padding 3000`. **None** without padding |
| `kSkipFence`, `kIgnoreLeaseExpiry` | **None.** These runs say little about the fence itself, which the simulator and the model check |

## Separate machines

**The question.** Do the promises hold through real partitions, also one-way, and through power losses of nodes and of the array, after the changes of the
block server's syncs and checkpoints, in both clock modes? One machine has neither a real network nor separate kernels that lose power.
The earlier runs there left a gap: the block server writes with `O_DIRECT`, and the power loss of those machines keeps such writes.
So one run makes `O_DIRECT` fail, which leaves the unsynced writes in the page cache, and a control also skips the syncs.
