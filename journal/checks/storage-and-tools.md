# Independent check of the storage changes, snapshots, the import and the library

By a model that wrote none of that code, on a heavily loaded machine. It covers [batches](../write-batches.md), [deltas](../page-deltas.md), [released records](../released-records.md) and the parallel write-back.
The builds were fe8012c (368 rounds of crashes), bf86b0b (240), 59a3298 (158) and 0872749 (12). The checker also wrote the fixes of the two bugs found,
[310](../bugs/310-import-links-across-filesystems.md) and [311](../bugs/311-repair-skips-blocks.md), so those have had no second reader.

## Review

| Suspicion | Result |
| --- | --- |
| A new block goes home before the record that freed it is durable | The free queue drains only after all its records are durable and at home |
| A write into a range that an undurable `ZERO_RANGE` has made unwritten | It waits for that record |
| A release erases a record of the next lap or journal | Records and `close` wait for it |
| A real array shows an earlier lap in a released range, where the simulator shows zeros | Replay and repair ignored those records in the runs below |
| The repair of a header writes an old block over a released overwrite | It skips all records before the last gap. But it also skipped needed blocks: **bug 311** |
| The import's key of a hard-linked file lacks the device | **Bug 310** |

## Crashes

Nine processes on three nodes changed about 1,200 files: deliveries, puts, renames, unlinks, overwrites, appends, truncations, hole punches, and zeroed and preallocated ranges. Each kept the exact
content of its files. After a fault, every file had to equal that model or the result of the one call in progress, and the listings had to agree. The volume had 256 MiB, so blocks were reused, and
four runs left only 40 MiB free. Journals had 64 KiB to 8 MiB, the log 16 MiB, and the cache 16 or 64 MiB. The storage was a raw device or a file on ext4, where a power loss reverted random
unflushed sectors, or in some runs a file that only saw kills.

| Fault | Rounds | Result |
| --- | --- | --- |
| Crash of all processes | 152 | Whole |
| Kill of one node, replayed by another | 108 | Whole |
| One or two power losses of the array under mounted nodes | 85 | Whole, and no call failed |
| Crash, and a bit, sector or block of one record's copy damaged in each journal | 123 | Whole |
| Crash, and the same in one of the log's last three groups | 68 | Whole |
| Crash, and a bit or sector damaged at the home address of a journaled page or block | 107, of which 100 had one to damage | 91 whole, 9 reported |
| Crash, erased journal headers, and a repair | 85 | Whole, 67 of them after the fix. A further run showed **bug 311** in its fourth round |
| Crash, and an earlier version of a journal's header | 28 | 8 whole, 20 reported and whole after a repair |
| Crash, a damaged reservation or free queue, and a repair | 22 | Whole |

In all, 2.1 million calls returned, 940,000 names were compared, and the 98 final runs of `fsck --verify-data` were clean. Replay rebuilt 83 invalid pages from deltas, and met one gap in a chain of deltas.
The checker reported one byte that was changed behind its model, and erased rings were refused.

**Weaker than 8ce94b6, as documented.** Replay no longer heals a damaged page of which the journals hold only deltas. That caused all nine reports: seven directory pages gave EIO, and two
reservation pages kept their node from mounting. One flipped bit suffices.

**Earlier release.** 8ce94b6 left six volumes crashed and six stopped under the same load. All opened whole, and were whole after a further crash. Those rounds are in the first row.

## Tools

| Test | Result |
| --- | --- |
| Snapshots under deliveries: XFS with 3 nodes, btrfs with 12, XFS with a power fence and a lease of 20 s | All 2,342 earlier deliveries in nine snapshots were intact, fsck was clean, and no node was fenced |
| Invalid names, killed and concurrent creations, `--keep`, a `snapshot_command` that is slow, fails or omits the log | Clear errors, and no partial snapshot is listed. After seven killed creations the next waited 9 s |
| Import of special files, ACLs, attributes and unusual names; killed; in two shares; onto a full volume; 24,630 files across a kill of a node, the block server or a lock server | Equal by `rsync -naHAXc`, or a clear error. A time in the year 2400 is clamped, and copied again by each run |
| 4,000 random operations of the library against ext4, with users, groups, ACLs, sticky and set-group-ID directories, umasks, attributes and `RLIMIT_FSIZE` | The same effects. 114 that had two reasons to fail gave the other error, EEXIST or EISDIR |
| Invalid arguments and addresses, a full volume, a killed caller or node during a put of 60 MiB | The documented errors, and no partial file |
| `tests/packaging/run-in-vm`, with the package of an ordinary build | Passed |

The manual was corrected in four places. Its `rsync` after the last import, and the removal of the link directory, made `--verify` report directories. `snapshot mount` takes a lease, and a `delete` right after `umount` can be refused.
`snapshot create ''` still makes an automatic snapshot.

## Changed tests

Every removed line of `tests/` from 2934d10 to bf86b0b was read, except in the delivery model and its program. None was run against its original bug.

| Test | Verdict |
| --- | --- |
| `LateServerWithTheOnlyLaterMarkFencesTheNodes` | The same assertions and one more. Its old schedule now has the stricter `ServersThatStoppedBeforeTheCopyWaitForOneThatRanThen` |
| `RefusalsOfAServedImageChangeNothing` | It ignores one sector, which the running server now writes twice a second. Otherwise equal |
| `ChangeIsCountedIfAStatPrecedesItsCommit` | Its workload changed, to reach the case again. It still requires that case, with the same assertions |
| `DocumentedAlertsSumTheCountersOfAllProcesses` | Replaced by tests of the shipped rules, which also require each metric to exist. Nothing requires `sum` of a future rule |
| The slow node of bug 36; those of 24, 30 and 250 | Stricter: the expected failure became an assertion |
| `ConnectionStateTest` | Equal, and three more cases |
| `BusyDirectoryTest.PausedNodeFollowsNoEntryPastItsLease` | Walks that start before the rename may now succeed, which is a valid order. All six kinds must fail after it, where two had to |
| The block server's mirrored writes | Weaker in one case: overlapping copies are no longer rejected, by design |
| `RestartedNodeConfirmsNothing` | Replaced with the behavior. The locks that were taken are still lost, and the others must exclude |

## Not checked

Sectors of 4 KiB, unreadable sectors, XFS under power loss, damage to a journal that a surviving node replays, more than three nodes in a crash, formats before 8ce94b6, LVM and ZFS, an import from NFS, and `tandemfs watch`.
