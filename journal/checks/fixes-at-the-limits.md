# Independent tests of the log area, the core and the tools

Three testers had 1c61dbca for about an hour, beside five developers on one machine with loads of 50 to 440. No stall could be judged. Two more then read the fixes and tried to break them.
Each find ran the unchanged programs, and passed with its trigger left out.

## First testers

| Part | Finds | Without a find |
| --- | --- | --- |
| Block server | 926, 927, 928, 943, 982, and the misleading error 983. Two lost fsynced data | 40 failovers and power faults; 746 replays with read errors; 24 growths under faults; 11 upgrades of crashed volumes of 502501e2; about 30 damaged pages, at least 6 with a quarantine during a live replay |
| Core | 970 to 973. Each lost data with no fault, and two were regressions of the fix of 721 | The table below. 228 mixed faults; 58 frozen clocks with 97,000 queries, whose control in `continuous` did give stale answers; 4.7 million operations in up to 8 time slices; 29,000 vectored appends under faults |
| Tools | 925, 929, 940 to 942, 960 to 962, 980, 981, 984, 985. Most show that an earlier fix had not covered its kind | 6 rolling upgrades under load; 14 snapshots of a raw device; 156 migrations; 27 variants of the configuration file; 67 signals during Maildir deliveries, with 3,541 messages |

Recorded workloads of directory moves, races, a comparison with a local filesystem, and file locks had no violation:

| Clock mode | Kills | Reloads | Records, thousands |
| --- | --- | --- | --- |
| `stoppable` | 1,044 | 1,036 | 579; 365; 164; 100 |
| `continuous` | 907 | 871 | 718; 416; 193; 98 |

The tester's harness cut the comparison short in 9 of 24 runs. Two soaks with signals timed out, probably on a stale lock of Dovecot, which the harness did not restart.

Not tested: NVMe, an exhausted `fs.aio-max-nr`, more than 8 time slices, the detection of a node's exit, fstab, and the power fence beside a copy.

## Second testers

They had about 25 minutes on the real system. Four of their finds were regressions of the new fixes, and none lost data but 963.

| Part | Finds | Without a find |
| --- | --- | --- |
| Servers | 945, 946, the second halves of 926 and 982, and a node with a steady round trip of 0.35 s that never rejoined (481). Each was fixed, and its case repeated | 42 snapshots on XFS and btrfs under faults, 24 of them compared with a model; 7 restarts with delayed writes of the ownership; 14 full pools; 17 failovers and power losses; 4 runs of busy nodes |
| Node | 963, whose cause was undone, and 955, which is open for a change of the owner | 5 recorded runs with about 300 faults; 13,000 writes of all kinds with 97 faults; 18 unmounts under load; 7,900 racing creates; 39 removals of large directories |

No tester had time for a paused node across restarts of the servers (707), persistent reservations (943), `restore`, the alerts' fixes, 929 and 980, or the snapshot of a large fragmented image.

They also read the changed tests. Four weakenings were repaired. These remain:

- `SpaceTest.LastCloseStartsTheEvictionOfAnUnlinkedFile` needs only one counted close of four, and its volume is no longer full.
- `cache_directory` no longer shows that one thread's lookups get cached.
- `OwnerWithASlowFinalSyncIsNotFenced` delays an earlier sync than the final one.
- `LinkFaultTest` expects 481 for links of up to 1 Mbit/s instead of 64 kbit/s, and for round trips from 900 ms.
- The expected failures of 729 and 766 were replaced by arguments that no fix exists.

Leads: flushes of 0.6 s or more on the whole array got the owner fenced as silent in 4 of 4 runs, perhaps because loop devices then block reads too. A start on a full pool still exits after a minute.

## Kills under the main job

`bench/faults` with 64 bound nodes and 50,000 entries. 1c61dbca and 26352d00 ran alternately, three times each. Every delivery was verified: no run had an error or a mismatch, or fenced a healthy node.
Each cell has the longest stalls, and then the times until p99 was normal, in seconds.

| Fault | 1c61dbca | 26352d00 |
| --- | --- | --- |
| `node-kill`, at 20,000 a second | 2.12, 2.01, 2.08; 3.4, 3.0, 4.2 | 2.09, 1.97, 2.11; 3.2, 3.9, 7.9 |
| `block-restart`, at 20,000 | 1.19, 1.12, 1.26; 6.4, 7.6, 7.2 | 0.98, 1.06, 0.73; 6.4, 6.2, 3.9 |
| `block-node-failover` on a raw device, at 10,000 | 4.12, 4.24, 4.04; 10.2, over 11.4, 8.7 | **3.01**, 2.92, 2.93; 9.0, 8.7, 6.9 |

The failover with a dead node is at the bound of 3 s, and the backlog still misses its 5 s. `block-failover` also passed each time, but its figures were not kept.
