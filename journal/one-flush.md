# One flush for each journal record

## Problem

A torn record and a damaged one look alike. [Bug 10](bugs/10-damaged-tail.md) told them apart with a second durable write: the header stated
each record before its calls returned. A delivery then waited for six flushes, four of them inside the kernel's directory locks, and a
rename could also wait for the header of the previous call.

A prototype that only omitted the second writes, here and in the block server's log, raised 64 nodes with one mount from 4,553 deliveries
a second (3,523 to 4,857) to 6,098 (5,652 to 6,273), and with eight mounts from 7,346 to 7,902. The task was to keep that gain and the promise:
damage at one location never undoes a returned call silently.

## Options

Nothing that is written in the same flush can *prove* that a record was durable, since a power loss may keep the proof and drop the
record. So within one flush, damage has to be corrected. The figures are for one delivery of 4 KiB: three records with 6.4 kB in all.

| Option | Flushes | Requests | Bytes sent | Bytes stored | Instructions for the redundancy | One erased block | A lost write |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Record with byte parity, then header (8ce94b6) | 6 | 6 | 7.9 kB | 7.9 kB | 21,600 | reported | reported |
| Byte parity alone | 3 | 3 | 6.4 kB | 6.4 kB | 21,600 | **silent** | **silent** |
| XOR of the record's 4 KiB stripes, stored elsewhere | 3 | 6 | about 12 kB | about 12 kB | 2,500 | corrected | **silent** above 4 KiB |
| Two ordinary writes | 3 to 6 | 6 | 12.8 kB | 12.8 kB | 0 | corrected | corrected |
| **One request with two offsets** | 3 | 3 | 6.4 kB | 12.8 kB | 0 | corrected | corrected |

The instructions were counted with callgrind on 6,400 bytes. The other rows than the first and the last were calculated, not built.

- Block parity saves almost nothing here. A record of up to 4 KiB is its own parity, and two of a delivery's three are that small. It wins only for large records,
  whose lost write it cannot restore.
- Two ordinary writes do not reliably share a flush: the first wakes the block server's committer, which may start before the second has arrived.
- The body's home block could be its second copy, which would store 4 KiB less. That is only safe for a block that is unwritten and durably free, and it adds rules to
  replay. With a mirrored request the body crosses the network once anyway, so it was not built.

## Decision

`BlockDevice::write_mirrored` sends one payload and two offsets. The block server caches both ranges and only then requests the commit.

**The mirror is half a ring further, in the same ring.** The first copy is where it always was, so positions, the superblock and the search for a stale header are
unchanged, and a crashed journal of an earlier format is simply one without mirrors. The header's `has_mirrors` says which kind it is. A repair scans every sector for
records, and found the mirrors without any change. Records still start on a sector, so no write touches a sector of an earlier record.

**Large records keep the old protocol.** Halving the ring outright was the first plan. But a 64 KiB ring must take a transaction of up to 48 KiB, and existing volumes
cannot be resized. A record of more than 3/8 of the ring is therefore written once, with byte parity, and then stated by the header. If it would overwrite a mirror, it
first waits for a checkpoint. The largest write is a quarter of the ring, so this needs a small ring and many pages; `journal.unmirrored_records` counts it.

**Mirrored records have no byte parity.** It was a serial loop of 3.4 instructions for each byte, a fifth of the node's budget for a delivery.

What else the header's write had done:

| Purpose | Now |
| --- | --- |
| Report damage to a last record | The mirror corrects it. For damage to both copies, the next record states it, or the header after 100 ms without one. That write has no flush, and no call waits for it |
| Replace a header whose write was lost ([132](bugs/132-stale-journal-header.md)) | That takes until the next pause or checkpoint. Meanwhile replay reports it: the ring starts with a later journal, or a later record states the overwritten one |
| Tell a fenced node which calls took effect | It never did: that is the closed header's start sequence |
| Detect a rollback under a live node | That reads the last record, and now accepts either copy |

## Found while building it

- **A crash can leave one copy of a record that was never acknowledged.** If replay writes half of it home, is interrupted, and that copy is then damaged, the next replay
  would end before it and leave half a transaction. The old protocol had the same hole between a record and its header. Replay now states its records in the header before it
  writes anything, at the cost of one durable write (`FailsIfTheOnlyCopyOfAPartlyReplayedRecordIsErased`).
- **An unreadable block where the next record would start** used to stop replay ([92](bugs/92-unreadable-journal-block.md)). The other copy now shows that nothing was acknowledged there.
- A checkpoint at a quarter of the ring no longer guarantees room for the next record, so a record that does not fit starts one. Checkpointing at an eighth would have doubled their number.

## Result

Counts for one delivery, from `NODE_COUNT=4 PREFILL=20000 bench/counts` and the same counters, one run each on a loaded machine:

| | 8ce94b6 | Mirrored |
| --- | --- | --- |
| Durable writes | 5.87 | 3.01 |
| Block requests other than pings | 8.59 | 5.51 |
| Sends in all processes | 67.3 | 60.1 |
| Bytes sent to the array | 16,079 | 14,504 |
| Bytes in the block server's log, before its own redundancy | 24,115 | 26,844 |
| Waits for ring space | 0 | 0 |

`simulate-deliveries`, which has free CPUs and bandwidth, in its sixth second:

| | 8ce94b6 | Mirrored |
| --- | --- | --- |
| `--nodes 1 --threads 1` | 27/s, median 36 ms | 41/s, 24 ms |
| `--nodes 8 --round-trip 2000` | 382/s, 80 ms | 549/s, 56 ms |
| `--nodes 16` | 531/s, 114 ms | 748/s, 81 ms |

## Costs and limits

- The array stores each record twice. [Batches](write-batches.md) and [released records](released-records.md) have since removed most of that cost.
- A checkpoint has a quarter of the ring as headroom instead of three quarters. With a ring of 4 MiB or less, each overwrite of the largest size waits for the checkpoint of the previous one. That was not timed.
- Damage to *both* copies of the last records is silent if the node or the array also fails within about 100 ms. 8ce94b6 reported any damage to them, and corrected only one byte.
- Both copies are written at once, so a disk that destroys the neighbors of a sector in a power loss could hit both. The design already assumes atomic sectors.
- If the header is lost too, a repair can count an overwritten record without a mirror as lost, although it is at home. It then only verifies the files needlessly.

## Tests

`CrashTest` and the cluster simulation damage a byte, sector, block or whole copy of a recent record before replay. Both find the planted bug `kOmitRecordMirror`, the simulation
in 4 of its first 8 seeds. `ReplayTest.CorrectsAnyOneBlockThatIsErasedOrUnreadableAfterAPowerLoss` tries every block of the ring after each of 30 records.
The volume fuzzer mutates both copies independently.

| Test | Change | Reason |
| --- | --- | --- |
| Bug 10's tests of an erased last record | One erased copy must give all data. Two erased copies, or an erased record without a mirror, must be reported | |
| Tests that damage, block or count a record's write | They apply to both copies | |
| `FullRingHoldsRecordsUntilACheckpointCompletes` | One record of almost half the ring fits, not two | |
| `LargeReplayTest` | A ring of 32 MiB and 200 records, instead of 16 MiB and 100 | Its last 10 MB must fit, and still wrap |
| `NameVisibilityTest.OtherNamesOfThePagesDoNotWait`, `DeliveryModelTest`, `CountBudgetTest` | Stricter limits | The second flush had relaxed them |
| `RandomFileLockTest` | After its steps, it continues until a deadlock has been reported | It requires one, and the new timing left one seed without |

## Rates

Deliveries a second by `bench/targets hot` on an idle 32-vCPU machine with a 1 ms flush, in alternating runs. The second commit has this change
and [the log's](block-log-one-flush.md). Both still ping. The two changes were not timed apart, because `--flush-latency` charges the log's second flush nothing.

| 64 nodes | f25f4ab, two flushes | 77e6b91, one flush |
| --- | --- | --- |
| One mount | 4,790; 5,006; 4,996 | 5,884; 6,083; 6,203 |
| Eight mounts | 7,501; 7,751; 7,275 | 7,067; 7,192; 7,297 |

One mount gains 22%. Eight mounts lose 4%: the CPUs are the limit there, concurrent calls had shared the second flush already, and the second copies
presumably cost CPU time in the block server. The prototype without copies had gained 34% and 8%. One writer of 4 KiB calls went from 1.7 to 3.3 MB/s.

The fixes and the layout before it cost nothing measurable. With one mount, 8ce94b6 gave 5,010, 4,534 and 4,450, and d5fbbe4 gave 4,983, 4,959 and 4,963.
With eight they gave 7,656, 6,894 and 7,462, against 7,055, 7,145 and 7,467.
