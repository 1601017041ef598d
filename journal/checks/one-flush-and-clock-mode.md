# Independent check of the single flushes and `clock_mode`

By a model that wrote none of that code, on a heavily loaded machine. It covers [the journal's mirrors](../one-flush.md) (1aa004d),
[the log's parity](../block-log-one-flush.md) (9869e09) and [`clock_mode`](../clock-mode.md) (807c83f and 4d7c409). About a quarter of the crashes ran
on these changes just before their merge, with the same journal and storage code. The others ran on b661067 with the fix of the one bug found,
[251](../bugs/251-shortened-lease-is-forgotten.md).

## Review

| Schedule | Result |
| --- | --- |
| A lost checkpoint header, after which mirrors overwrite its first record | The search after the end finds a record that states it: reported |
| A record of over half the ring, or one without a mirror between mirrored ones | It waits for the checkpoint, and its successors wait for its header |
| The mirror is cached and the commit starts before the first copy is | Nothing is acknowledged before a later commit |
| A torn commit, and damage to its predecessor | The other slot corrects it |
| A restart voids the slots | The stamp states the head first |
| An io_uring write of a killed block server completes after its successor's | The request keeps the log's `flock`, so there is no successor yet |
| A session that outlives its admission and sees the next one's trusted lease | It is destroyed before the next join |
| Two processes with different leases | The node is refused |
| The lease is shortened, and the first new coordinator restarts during its wait | **A stale answer: bug 251** |

Three things are weaker than in 8ce94b6, by design. Damage to both copies of the newest records can be silent. An array that stores simultaneous writes side by side, as flash
and copy-on-write storage may, can make those copies one location. And with a power fence, a node id that moves to another machine while the first is frozen can now make calls stale, not only mappings.

## Changed tests

| Tests | Verdict |
| --- | --- |
| Bug 10's, for one erased copy of the last record or group | Stricter: they require the data, not an error |
| Those for two erased copies | The real-mount test now needs a later record. Nothing requires a report for the very last one, which is the limit above |
| Those that flip bits in, block or count a record's write | Equal, applied to both copies |
| The three log tests with more groups after the damaged one | Equal |
| `DeliveryModelTest` | Stricter: the minimums are 531 and 1,009, from 372 and 706, with the same latency limits |
| `NameVisibilityTest`, `CountBudgetTest` | Stricter. The ping limits of `stoppable` have their own case |
| `RandomFileLockTest` | It now runs until the deadlock that it requires occurs, with the same checks |
| `FailedSeedTest`, the history tests, `StoppedMachineTest` | They still run with `stoppable`; the first two also with `continuous` |
| Real-mount tests that write no configuration | They now run with `continuous` only, so the default mode of a deployment has less coverage there |

## Crashes with damage

Two nodes ran `bench --record` with bodies of up to 200 KiB, and all processes were killed after 1 to 2 s. One location was then damaged in one of the last three records of each journal, or in one of the last two groups or
slots of the log: a bit, or a sector or block (in the log also 64 KiB) of zeros, garbage or earlier content. The cluster restarted and ran `bench --verify`, up to six times on one volume, and then
`fsck --verify-data`. Journals had 64, 68 or 256 KiB or the default size, and the log 16 MiB. A power loss reverted random unflushed sectors.

| Damaged | Storage and failure | Restarts | A correction was logged | Reported | Lost |
| --- | --- | --- | --- | --- | --- |
| Journal | File, `group_sync`, kill | 54 | 52 | 0 | 0 |
| Journal | File, `intent_log`; the block server stopped cleanly | 58 | 54 | 0 | 0 |
| Journal | Raw device, power loss | 121 | 114 | 0 | 0 |
| Log | File, kill | 80 | 63 | 0 | 0 |
| Log | File on ext4, power loss | 115 | 72 | 5 | 0 |
| Nothing | The same | 96 | 1 | 0 | 0 |

Two of the five reports were examined. In both, the damaged group's slot was being overwritten by the torn commit after its successor, so a report is right.

**Earlier release.** All 121 volumes that 8ce94b6 left in a crash under load and that were restarted opened whole, among them some with journals of 64 KiB and 14 that had been filled.
98 were crashed again under the new build, and 96 of those were whole. The other two are the harness's fault, as shown below.

In all, 181,862 acknowledged deliveries were verified, and all 222 final checks were clean.

**The checker can fail.** With both copies of the last 12 records erased, 4 of 4 runs lost deliveries, and fsck found broken references. With the last two groups and both slots erased,
5 of 13 runs lost a delivery and fsck was clean, 2 were reported, and 6 lost nothing that the benchmark had recorded.

**A false alarm.** Twice an undamaged log of the earlier format had lost megabytes after a power loss, and was refused. The likely cause is another process's mount namespace, which keeps the failed ext4 instance alive
beside the new one. Holding such a namespace on purpose gave the same error in 23 runs of 8ce94b6 alone. In a private namespace, none of 50 runs of the new build did.
Two further restarts were rightly refused, because the loop device's number had changed. They are not counted above.

## Freshness with `continuous`

A node called `stat` in a loop while a proxy dropped all its traffic, and another node renamed the file. The lease was 2 s. The cut came alone; with a kill of the block server, of all lock servers,
of both, or of both twice; or with a second process of the same id. Each ran twice with the node running and twice with it paused. None of the 24 runs was stale. The last answered call
began at most 1.52 s after the cut, and the earliest rename returned after 1.86 s. Only the schedule of bug 251 gave a stale answer.

## Not checked

A frozen virtual machine or a power fence on real processes, a take-over with `continuous`, unreadable sectors, XFS, and damage to a journal that a surviving node replays.
