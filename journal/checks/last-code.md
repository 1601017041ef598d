# Independent check of the last code

By a model that wrote none of the product, under Linux 7.3. The same model added [`bench/peak-history`](../../docs/history-checker.md), and the checker's
faults `node-process-kill`, `node-reload` and `node-slow-link`, and wrote the test of bug 520. The last change of the product is 313b7ba1, the fix of that bug. All builds lacked the compiler profile.

No run lost data.

| Finding | State |
| --- | --- |
| [520](../bugs/520-einval-behind-a-queued-rename.md): one directory move gave an EINVAL that no serial order explains | Fixed |
| [481](../bugs/481-very-slow-link-stalls-others.md): a node behind a link of at most 1 Mbit/s stalled others for 3.6 to 6.5 s | Open |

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

## The history at the peak

64 nodes, a directory of 2 million entries, a 1 ms flush, and the benchmark's closed loop beside the recorders. The prefilled image was made once, by 5958473f, and copied for each run.
The default faults are four kills of nodes in a rename, two pauses beyond the lease and two kills of a lock server. In each run a kill interrupted a recorded rename in that directory.
Every run had no violation, two clean runs of fsck, and all deliveries verified before and after a kill of all processes. Stalls were reported and not limited.

| Commit | Clock mode, mounts | Machine | Faults | Recorded calls | Deliveries; each second | Longest stall |
| --- | --- | --- | --- | --- | --- | --- |
| 313b7ba1 | `continuous`, 4 | Otherwise idle | 8 | 752,950 | 349,409; 6,319 | 2.9 s |
| 313b7ba1 | `stoppable`, 4 | Otherwise idle | 8 | 710,401 | 304,108; 5,301 | **3.4 s** |
| 313b7ba1 | `continuous`, 8; nodes bound to CPUs, 3 writers and `--rate 16` | Otherwise idle | 4 | 443,557 | 590,015; 16,397 | 2.3 s |
| 28bdc53c | `continuous`, 4 | Beside the CI | 8 | 646,405 | 140,035; 1,567 | 14.4 s |
| e7e1f074 | `continuous`, 2 | Loaded | 8 | 789,735 | 118,930; 1,604 | 15.2 s |
| 5014d78a | `stoppable`, 2 | Loaded | 8 | 553,324 | 55,292; 560 | 12.9 s |
| 5958473f | `continuous`, 2; seed 1 | Loaded | 8 | 691,599 | 103,656; 1,397 | 11.4 s |

**No history reached 40,000 deliveries a second.** Each row is one run.

On the loaded machine, the nodes and recorders shared one scheduler group: they got about 6 CPUs while 70 of their threads were runnable. With a session for each process, a run of three faults
stalled for at most 2.2 s. That run had no violation, but the script failed it, because its one kill interrupted no rename in the large directory. The very first run was stopped by a time limit, after 340 s of prefill.

Two runs started with empty directories, for the contended splits and the snapshots of indexes: 48 nodes with 351,969 calls on cb528f51, and 64 with 496,422 on 9e0b97ab. Both passed.

## Other histories

3 to 8 nodes. Each pair of figures is of two runs, one in each clock mode.

| Faults | Commits | Count | Recorded calls | Result |
| --- | --- | --- | --- | --- |
| Of the owner beside a standby, with those of nodes or lock servers: 24 failovers | 5958473f; 5014d78a | 24; 50 | 278,124; 198,703 | Passed |
| Reloads under the delivery load, `stoppable` | 5958473f | 20 | 102,800 | Passed |
| Slow links | 5958473f; 5014d78a | 12; 12 | 169,985; 286,592 | No wrong answer. 8 of 19 isolated faults stalled a survivor for over 3 s: **bug 481** |
| Kills of node processes, reloads, kills of servers, `continuous` | 5958473f | 16 | 120,723 | Failed only `log`, for the supervisor's reports of the injected kills. The driver now expects those two lines for the killed process |
| All three new types, with pauses, partitions and kills of servers | 5014d78a | 40; 40 | 390,039; 548,006 | Passed |
| Kills of node processes, which no longer wait for the lease, alone and with other faults | cb528f51 | 60; 60 | 336,358; 551,421 | Passed |
| The same with reloads, and listings of 3,300 names, `continuous` | e7e1f074 | 40 | 442,939 | Passed |
| The same with pauses of lock servers and a 10 ms flush, `continuous` | 313b7ba1 | 50 | 784,530 | Passed |

| Further test | Commits | Result |
| --- | --- | --- |
| A node's process is killed, and its successor often paused or killed too. Another node at once moves a directory, changes a mode and writes files, while the first polls them by path, mapping and `sendfile` | cb528f51, e7e1f074, 313b7ba1 | 249 rounds in both clock modes, with no stale result |
| 288 power losses of an emulated disk that drops random unflushed sectors: raw, under ext4 and under XFS, with a log of 16 MiB on the latter two | 37c53197; 52 of them on 313b7ba1 | Every file equaled its model, and fsck was clean. One more run ended when XFS failed all calls after an injected flush error |
| 32 nodes fill and empty one directory while node processes are killed | 9e0b97ab | 390,356 deliveries verified, and fsck was clean |
| `CompatibilityTest`, with the crashed volumes of all releases, and `DifferentialTest` | 313b7ba1 | Passed. The latter's full size was stopped after 400 s on 37c53197, without a failure until then |

## Reproductions of earlier bugs

91 scripts ran on 5958473f and again on 313b7ba1, where 83 passed. Loads without a verdict, and an earlier recorder that predates the supervisor, were left out.

| Scripts | Result |
| --- | --- |
| Five | They show [documented limits](../../docs/posix.md#limits): 26, 29 (EINTR, and `RWF_NOAPPEND` by io_uring appends), 30, 63 and 69 |
| Two | One case of each ends early, because `take-over` now refuses to act without a fence |
| One | One case cannot parse the present intent log |
| Seven of the 83 were adapted | Three now run `restore` for an older image. One uses SQLite's `truncate` journal instead of WAL, which needs a shared mapping. Two of Dovecot and one of 120,000 directories were shortened |

**pjdfstest did not run.** Neither Debian nor conda-forge has it, and its source could only be viewed file by file, in mixed versions.

## Separate machines

**The question.** Do the promises hold through real partitions, also one-way, and through power losses of nodes and of the array, after the changes of the
block server's syncs and checkpoints, in both clock modes? One machine has neither a real network nor separate kernels that lose power.
The earlier runs there left a gap: the block server writes with `O_DIRECT`, and the power loss of those machines keeps such writes.
So one run makes `O_DIRECT` fail, which leaves the unsynced writes in the page cache, and a control also skips the syncs.

**Set-up.** Commit 28bdc53c, which precedes only the fix of 520. The array, three lock servers and eight nodes had a machine each. Two volumes, one for each clock mode, shared the machines and so the faults.
Besides the recorders, two nodes delivered messages of mail sizes. Two others wrote, overwrote, truncated and removed files of up to 3 MiB, and compared them with an exact model.
A process slewed each clock to the array's; the measured offsets were below 2 ms on nine machines and reached 4.8 ms on two. The checks used `--clock-error 0.003` and `--max-stall 3`.

| Block server | Faults | Recorded calls: `stoppable`; `continuous` | Messages; large changes | Result |
| --- | --- | --- | --- | --- |
| Without `O_DIRECT`, log of 32 MiB | 22 | 530,607; 1,722,179 | 10,699; 4,517 | **Bug 520** with `continuous`, as six violations within 20 ms. Nothing else |
| Defaults | 10 | 307,790; 999,931 | 7,059; 2,762 | No violation |
| The control, without `O_DIRECT` and without syncs | 1 power loss | | | Writes were lost, and both volumes were refused for it |

The 32 faults: nine power losses of the array, one of them behind a partition; three of a node; one each of a lock server, all lock servers and all nodes; two of everything;
twelve partitions, seven of them one-way; a pause; and two kills of a node's process. All messages and files were whole, the space returned, and the four runs of `fsck --verify-data` were clean.

| Isolated fault | Longest stall of a survivor |
| --- | --- |
| Power loss, partition, pause of a node; kill of its process | 2.3 s, 2.8 s, 2.3 s; 0.6 s |
| Power loss, partition of a lock server | 1.1 s, 1.3 s |
| Power loss of the array, which is down for about 1 s | 3.4 s |

## Not covered

- The separate machines did not run again after the fix of 520.
- A frozen clock, a power fence, real arrays, and kernels other than 7.3.
