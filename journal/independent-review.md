# Review of the checks against the promises

The reviewer had written none of the filesystem code. The promises came from the design brief and
from `docs/`. *History* is the checker on real mounts, and *simulator* the seeded simulation.

## Promises

| Promise | History | Simulator |
| --- | --- | --- |
| A rename is atomic, also in a crash and for a listing | Yes | Yes |
| Racing renames succeed in one order, with no error that a local disk would not give | Yes | Yes, with `renameat2` flags |
| Rename, link and fsync survive crashes and power loss; a delivered file is whole | Yes; power loss on separate machines only | Yes |
| Other changes vanish only whole, unseen and within 100 ms | Unlinks, within 1 s | Yes |
| fsync of a directory | **Added**, for unlinks | Yes |
| Every later call sees a change; a paused node answers nothing | Yes | Yes, without the kernel |
| Fence and replay precede a regrant; no healthy node is fenced | By their effects; see below | Yes |
| A call completes exactly once across a rejoin | Yes | Yes |
| Any server may fail; survivors stall for at most 3 s | Yes | Progress only |
| A planned stop of a node or lock server amid other faults | **Added** | **Added** for lock servers |
| Directory mtime; no cycle of directories | Yes; **added** moves by descriptors, and a write window | Yes, with any clock skew |
| A large listing that a fence interrupts | **Added**, with `--padding` | Directed tests only |
| Open files stay readable, and space returns without fsck | Reads; **added** the count of inodes | Yes |
| `st_ino` is stable | **Added** | Yes |
| Appends from several nodes | **Added** | Yes |
| File locks exclude, and a lost lock cannot write | **Added** | Directed tests only |
| Extended attributes, preallocation and hole punching through faults | No | **Added** |
| 256 nodes | No | Was one fixed schedule; **added** shared workloads and random faults |

Mappings, permissions, growth and repair have only directed tests.

One check could have stopped working unnoticed. `healthy-node-fenced` reads fences from the lock
servers' logs, so a reworded log line would have made it pass always. A run with a pause of more than
two leases now fails unless some fence was recognized.

As a control, the simulated client was made to omit the punch, or to read another attribute: 10 of 40
seeds failed each time.

## What repeated runs found

The simulator and the history checker ran on the main branch repeatedly while features were added.

| Found by | Bug | Fix |
| --- | --- | --- |
| Seed 223842 on ab2baf5, one of about 120,000 | A node returned an adopted ledger to its rejoining owner before it had written the freed inodes home. The owner reused one for a directory, which has another lock, and the late write destroyed it. The first release has this bug, which its 100,000 seeds missed. | 4b12d8c |
| Rule `crash`, in three of six runs | An exclusive unlock waited for the sequence number of an open write batch, which has none, and the node aborted. Each feature had passed alone; the recorder mixes them. | b532099 |
| Seeds 201530 and 230379 | The checker's state limit. Two clients that write the same 200 fragments leave exponentially many contents. Merging equal states decided the first; the second stayed undecided, and its read had the expected extents. | The workload reads fragments back |
| Seed 6945 on e1a077a | A large orphan has size 0 between the transactions that free it, so a node that rejoined after its grace period read an open file as empty. The first release has this bug. | 20a49f6 |
| Seeds 53907 and 95080 on e1a077a | The faster contention split had stopped resetting the level after a quiet second. One writer then opened a write window, and mtime went back by the clocks' skew. | 114427f |
| Five more seeds on e1a077a | Three were an error of the model: a repeated removal of an absent attribute succeeds. Two were slow ENOSPC results; see above. | e4f6453 |

The reviewer wrote the last two fixes of the filesystem, and another reviewed them.

## Changed tests

| Change | As strict as before? |
| --- | --- |
| Lock schedules run 800 seeds, not 200 | Yes. They include the first 200, and no assertion changed. The count was raised so that a rare path is reached, not to avoid a failure. |
| A directory page holds 3,976 bytes and 248 children, not 3,984 and 249 | Yes. Both are still exact. The format changed before its release. |
| Under ASan, `simulate --seeds 200` replaces `FixedSeedsPassAndReachRarePaths` | Yes for memory errors: the seeds are the same, and each child returns through `main`, so leaks fail it. The rare-path counts are asserted in the release build only. |
| A connection in its handshake no longer counts against the block server's limit | Yes. The limit, the timeout and the release of a slot are each still asserted. |
| The rename cases of `kernel_decision_test.cc` moved, and first wait until all lock servers have shards | Yes. The wait avoids a stall that is by design and ends with the paused node's lease. |
| The differential test enables `one_way_fifos` | No longer for the default, which refuses a FIFO that another user may only read or only write. `FifoPermissionTest` asserts that difference from ext4. |
| The crash model no longer orders a write that ends beyond 64 KiB with changes to other files | Weaker, and still what is promised: write-behind gives up the journal's total order, which no promise included. Order within a file, fsync, rename, link and the 100 ms limit are checked as before. |
| The mail client takes an untagged IMAP `NO` for a failed command | Yes. It had counted an expunge that Dovecot did not run as acknowledged. |
| The mail test allows log lines about Dovecot's in-memory index | Slightly weaker: one message, and only on a node that was fenced. Errors about an index on the volume still fail it. |
| The random-damage test zeroes a chunk header that is wrong behind a valid checksum and that nothing contradicts | Weaker. The 7 seeds that lost files pass because that damage is no longer applied, so it is a limit of the repair and not a fix. Only a bug in a node could write such a page. |
| `SpaceTest` creates its file with `O_EXCL` | Yes. No assertion changed. |
| The simulator reads fragments back, and a retried search merges states with equal content | Yes. An order is accepted only if every result fits it, and a search that gives up still fails the seed. The reviewer wrote this change. |
| A simulated client stops writing fragments at its first error | Slightly weaker, and reviewed by another. It no longer makes 200 writes in a row to a full volume. Each ENOSPC took 0.3 to 0.9 s there, which is unchanged. |
| The lease model's takeover waits one lease, and grants are shortened | Yes. Each half has a mutation that must fail. |

## Checks of the second release

On the code of e4f6453, each run on a virtual machine of 8 vCPUs. None found a violation.

| Run | Faults | Longest isolated stall |
| --- | --- | --- |
| Simulator, seeds 1 to 100,500 | | |
| Simulator, 256 nodes, seeds 1 to 120 | | |
| `tandemfs-history run --nodes 6`, default settings, nine runs | 540 | 2.52 s |
| With the preload library; with `two_phase_rename` | 60; 120 | 2.24 s; 2.32 s |
| `--lease 0.5 --flush-latency 0 --journal-size 1M --rate 2000` | 60 | 0.55 s |
| `--nodes 8 --prefill 2000000 --fault-types node-kill` | 10 | 2.05 s |
| `--nodes 8 --fault-types node-kill,lock-kill --concurrent-faults 1 --max-stall 3` | 50 | 2.11 s for a node, 0.31 s for a lock server |
| `--nodes 8`, beside 48 busy loops | 30 | 2.28 s |

The history runs have 870 faults and 6.2 million calls. `separate-machines.md` has the run with real
power loss.

## The speed work after 3839ece

A second reviewer, who had written none of it, read every change of `src/` against the promises above.
Each test below failed before its fix, except the first, which came with the feature. The reviewer
wrote all six fixes, and [a third](#the-work-after-659d050) checked them.

| Found by | Bug | Fix and test |
| --- | --- | --- |
| Reading | The unknown subdirectory count had no feature bit. 3839ece would mount the volume, add to the count and report too few links. | Feature 0x8; `SharedRootTest.UnknownSubdirectoryCountNeedsItsFeature` |
| Reading | A directory that shrank to one page in an open write window stalled its writers until the window ended (0.6 s in the test). Each yielded the root that it needed. | 146c252; `SharedRootTest.WritersProceed*` |
| Seed 201422 on 146c252, one of 12,000 | A stat closed an ended window without a flush, and its node was fenced. A change in the window's 100 ms extension then left the reported mtime as it was. | bb5d306; `SharedRootTest.ChangeAdvances*` |
| Seed 538 on bb5d306 | A write that extended a file waited for the size lock across a fence, and returned success after its redo had failed. Later calls gave EIO. 3839ece has the same code. The first such write of a node to a file that another knows now costs a flush. | eec2de5; `GrowthAnnouncementTest.*` |
| Reading | On a nearly full volume, a create that had to split a shared root never returned. The wait for the upgrade released its few pages, and the wait for pages released the upgrade. | e552203; `SharedRootOnFullVolumeTest.*` |
| Seed 407281 on e552203, one of 20,000 | One writer and polling readers opened a write window, on the evidence of another writer seconds earlier. A node with a slow clock then reported an earlier mtime. 3839ece has the same rule. The fix left a second such case, and 4c4c5b1 removed the cause of both. | 47483f7; `SharedRootTest.OneWriterAndManyReadersOpenNoWindow` |

Reading found nothing wrong in absorption, visibility for each name, deferred returns, the early fetch,
the block server's commits, padding and lazy replies, or TLS. Relocated overwrites looked likely to
outrun their claims on fragmented space, and did not (`FragmentedOverwriteTest`).

Cached directory entries, which are off by default, leave two weaknesses, both by design. After a whole machine has been paused past
its lease, a few calls can follow an outdated name for 100 ms; `docs/guarantees.md` lists them. And a
directory move waits for every thread that has been sent a cached entry to run once, so a starved thread on
another node delays it. That was read, not measured.

### Changed tests

| Change | As strict as before? |
| --- | --- |
| The simulator's model accepts absorbed renames | Yes, since 2844c4a. Until then the absorbing rename could report any file of the chain as its `RenameResult::target`. It must now report exactly the one before the chain, unless an interrupted rename leaves that open, and no other call may find an absorbed file under its target name. |
| 15% of the scenarios gain the workload `overwrite` | Stricter. It is drawn last, so a seed keeps its cluster, its other workloads and its faults. |
| 3 of 25 random writes of the workload `data` became sequential series | Yes. |
| Lock tests use `kResource + kShardGroupSize` for `kResource + 1` | Yes. They need another shard, and `ServerWireTest` still asserts that. |
| A fifth of the lock schedules' acquisitions may be absorbed | Yes. They check exclusion and the absorption's durability, and every earlier planted bug must still be found. |
| `ImageStoreTest` waits with `call_after_commit`; `ImageStampTest` pads the log | Yes. No assertion changed. |
| Three `EntryCacheTest` cases wait on a path relative to its parent, or add a lookup | Yes. No assertion was removed, and the third covers one more bug. |
| `simulate-deliveries` was split up, and verifies its results | Stricter. |
| `ChangeFinishesAlthoughTheLastCallerSendsNoFurtherRequest` repeats its setup | Yes, since 79210f4: each rename needs exactly one confirmation by procfs. For a while the setup could supply them. |
| The history test requires `fs.contended_entry_locks` in a second run, with `directory_entries` | Stricter. The default keeps its eleven faults, and the feature gets as many. |
| The history checker allows 1,024 overlapping steps, not 256, and first searches with one id for unobserved files | Yes. That id matches no observation, so an order that it finds is a real one. The exact search decides the rest, and an exceeded bound still fails. |
| The repair tests' large directory gains 200 names | Yes. Wider contention splits had left the fullest bucket three names, and one test asserts four. No assertion changed. With the old layout, only that assertion fails, and the random damage passes too. |
| The simulator's search also guesses a loss at each failure in turn | Yes. The model is unchanged, so an order that it finds is valid. |
| Two `RecoveryTest` cases first append one byte | Yes. They need an append that returns before it is durable, which the first no longer does. No assertion changed, and their EIO shows that the append is still lost. |
| Two `EntryCacheTest` cases let the paused node take the target's root page last | Yes. The stall is still asserted. A node that does not wait for a child's expiry fails the first in 5 of 5 runs. |

All other changes under `tests/` add cases or select the allocator. No other limit, timeout, seed or expected
value changed.

### Release rules

- The archive of `CompatibilityTest` had none of the features of 3839ece. A second one, written by that
  release, has growth, attributes, ACLs, preallocation and streamed writes, and was crashed with two unreplayed
  journals and an intent log.
- A four-node cluster of 3839ece was killed after `bench`, and started with the new program and the same
  `cluster.toml`. After further deliveries and a relocated overwrite, the old `fsck` found it clean and the old
  program read it. With feature 0x8, the old `fsck` refuses it.
- Every command's `--help` still has each option, and each released name for `disable` is accepted.

### The history checker on the new paths

It could not have seen an outdated cached entry, because it did not check the path of a listing that
succeeded. Its deliveries never kept their temporary name, so `fs.rename_target_fetches` was 0. It now checks each
component of a listed path, polls one path at 500 Hz, and races up to eight renames onto one name every 50 ms.
`--require-counters` fails a run that has not reached a path.

| Control | Result |
| --- | --- |
| A directory move takes no entry lock | 50 violations, the most that it reports, in a run of four faults |
| The server absorbs a request that arrived after the grant | Not detected in 842 absorptions. Probably the kernel's lookup of the target takes the bucket first. The lock schedules detect it. |
| The server ignores the key | Not detected in 861 absorptions. Probably contention splits leave no two raced names in one bucket. |

The real mounts therefore show that absorption works through the kernel and through faults, and the simulator
tests its conditions.

## The work after 659d050

A third reviewer, who had written none of the code, checked the six fixes above, b1b4890, the extension of the
history checker and the changed tests, and then read each later change of `src/` and of existing tests. Reading
found no bug. `simulation.md` has the two seeds that the search could not decide, and `history-checker.md`
the new rules with their controls.

| Found by | Bug | Fix and test |
| --- | --- | --- |
| `--contended` seed 1003499 on 3f62167, one of 4,000 | A transaction that builds on an undurable record, such as a window's renewal, logs no redo, because its caller waits and executes it again. A redo after a rejoin has no caller. A second fence then lost an acknowledged create on a surviving node, without an error. 659d050 has the same code. | 7ae459e, by the reviewer, and read by another; `RepeatedRedoTest.*`, of which 4 of 8 cases fail without it |

| Change | As strict as before? |
| --- | --- |
| The simulator allows no clock skew for a directory's mtime | Stricter. |
| The simulator's search tries absorbed and interrupted renames in another order | Yes. The same steps are tried, and the model and the limits are unchanged. The reviewer's own change. |
| The history workload also stats files, polls a busy directory, and pauses once before the final kill | Stricter. No rule or limit changed. The reviewer's own change. |

### After the last fix

On c3941dc, each run on a virtual machine of 8 vCPUs. No run found a violation, no search was undecided, and
none was repeated. The one later change of `src/`, 175f9c3, replaces a `push_back` with `emplace_back`.

| Run | Faults | Longest isolated stall |
| --- | --- | --- |
| Simulator, seeds 1 to 100,000 | | |
| Simulator, 256 nodes, seeds 1 to 100 | | |
| Simulator, `--contended`, seeds 1 to 5,000 | | |
| `tandemfs-history run --nodes 6`, default settings, three runs | 210 | 2.46 s |
| With the preload library | 70 | 2.09 s |
| With `two_phase_rename` | 70 | 2.41 s |
| With `directory_entries`; 98,091 cached replies | 70 | 2.60 s |
| `--nodes 8 --fault-types node-kill,lock-kill --concurrent-faults 1 --max-stall 3` | 50 | 2.05 s |
| `--nodes 4 --padding 30000`; 11 repeated scans | 40 | 2.12 s |

The history runs have 510 faults, 10.0 million logged steps and at least 27,537 absorbed renames.

On twelve separate machines, the [nineteen faults](separate-machines.md#the-history-checker) with real power loss
gave no violation in 2,028,437 steps, with `--clock-error 0.006` and `--max-stall 3`. A survivor stalled for
at most 2.42 s for a node and 1.28 s for a lock server. Each of the 30 fences had a cause, every inode without a name
became free, 9,223 messages of mail sizes were whole after the last power loss, and fsck was clean.

Real mounts still have no check through faults of extended attributes, preallocation, mappings or `renameat2`
flags. The rule `space` counts inodes, and leaves blocks to fsck.

One change of behavior followed c3941dc: 48ff9ce, by which an overwrite splits no sibling buckets. It had no second reader. The
four history tests, 2,000 seeds and 100 contended seeds pass on it.

## Returned means done

A fourth reviewer, who wrote no product code, checked the promises above and the new one that a returned call stays
done. Five commits, from 4bffec1 on, got 315,000 seeds and 5,930 faults on one machine, and three runs on separate machines.

| Found by | Bug | Fix |
| --- | --- | --- |
| Rule `stall`, up to 7.2 s | Racing directory moves deadlocked until timeouts of 1 s expired, also without a fault. No test of the suite passed `--max-stall`. | 63005b3 |
| Rule `linearizable (size)` | During a truncation, Linux 7.3 replaces a larger size in a GETATTR reply with its own, so `stat` missed another node's change. A directed load gave 37 stale sizes in 3,757, and none after the fix. | ad8bc0d |
| Rule `errno` | `pread` got the EIO of another thread's lost stores to a mapping. | 6626822 |
| Seed 208641 | A resumed node confirmed a `close` whose writes were lost, just before its fatal error. | 6626822 |
| Seeds 316273 and 354681 | Hole punching merged freed data into the run of an adjacent extent node, which corrupted the free queue. | 94796a9 |
| A warning in the nodes' logs | Updates of the kernel's file size failed with EPERM, and later with ENOENT. The causes were only read from the code; neither recurred. | ad8bc0d, c478709 |
| Rule `stall`, up to 3.8 s | A node that was cut off from the array kept its file locks for a lease after its timeout. | c478709 |
| Rule `stall`, up to 3.3 s | A packet loss of 1.8 s fenced nobody, and TCP's backoff prolonged it. Linear timeouts for thin streams did not help. | 2082aaf, from Linux 6.15 |

Four more seeds were errors of the simulator's checker. The reviewer wrote these changes.

| Seeds | Change | As strict as before? |
| --- | --- | --- |
| 222654, 233714 | An interrupted write may end at a block boundary on a full volume | Weaker only there, where a write that returns may be short too. |
| 441963 | One more attempt of the search first skips every interrupted operation | Yes. The model and the limits are unchanged. |
| 507095 | A kill of the block server, like a power loss, excuses the fatal error of an absent node | Weaker, and what `docs/guarantees.md` promises. |

### On the final code

On 6ebb8a9, whose product code is that of 2082aaf, with Linux 7.3. No run found a violation, and the seven seeds above pass.

| Run | Faults | Logged steps | Longest isolated stall: node; lock server |
| --- | --- | --- | --- |
| Simulator from seed 600001: 40,000 seeds, 1,000 contended, 24 with 256 nodes | | | |
| `tandemfs-history run`, twelve runs, with the seeds 1011, 1014, 1110 and 2017, which had failed | 1,300 | 20.3 million | 2.82 s; 1.60 s |
| Ten machines with three volumes, `--clock-error 0.003 --max-stall 3` | 61, of which 28 are power losses at the array | 4.8 million | 2.51 s; 1.27 s |

After the last power loss, 2,990 messages of mail sizes were whole and fsck was clean. The virtual machines keep
direct writes in a power loss, so they cannot reveal a missing sync after one. Two of the volumes, one for each
`durability_mode`, therefore had a block server that was refused `O_DIRECT`.

Each of the earlier five commits failed one to three new seeds in 30,000 to 100,000, so rarer failures may remain.
