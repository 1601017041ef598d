# One flush for a commit of the intent log

## Problem

Since bug 10, a commit wrote its group durably and then, also durably, a commit record. Without that record, an invalid last group could be torn, and
so never acknowledged, or damaged after its acknowledgement. The record cannot share the group's flush: it might reach the disk alone, and a power loss
would then be reported as damage.

The second write nearly doubles a small commit. Commits are serial, so a write that just misses one waits for four flushes.

Redundancy removes the question. If any one damaged location of a durable group can be rebuilt, a group that cannot be rebuilt was never durable.
But bandwidth limits the peak: 40,000 deliveries of about 30 kB are 1.2 GB/s, on a disk that writes about 1.5 GB/s.

## Options

`experiments/log_redundancy` alternates five kinds of commit on one file (ext4 without a journal, virtio disk with a write cache and no FUA). Each figure
is the median of 150 commits in µs, in two runs on a machine with a load average near 30. From 1 MiB on, the disk's sustained rate limits them.

| Group | No redundancy | Commit record | Full copy | 2 lanes and parity | 4 lanes and parity |
| --- | --- | --- | --- | --- | --- |
| 16 KiB | 129, 148 | 235, 312 | 138, 178 | 151, 177 | 172, 225 |
| 64 KiB | 138, 224 | 242, 446 | 158, 288 | 166, 299 | 190, 276 |
| 128 KiB | 181, 219 | 310, 367 | 223, 296 | 218, 271 | 227, 279 |
| 256 KiB | 196, 441 | 315, 604 | 275, 494 | 244, 506 | 246, 447 |
| 512 KiB | 310, 519 | 435, 859 | 514, 941 | 403, 613 | 361, 597 |
| 1 MiB | 2,764, 1,274 | 3,330, 2,004 | 2,786, 2,309 | 2,226, 1,572 | 1,703, 1,339 |
| 2 MiB | 2,335, 3,743 | 3,185, 5,202 | 4,216, 5,977 | 3,143, 4,361 | 2,404, 3,832 |

- **A full copy**, in a reused slot, is the quickest for small groups. At 512 KiB it is slower than the commit record, and the peak has groups of 400 kB and more.
  It would need 2.4 GB/s.
- **A copy for small groups and the commit record for large ones** was the first plan. It keeps two flushes exactly at the peak.
- **Parity beside a contiguous group** corrects only as many bytes as the parity has. An erased group would again pass for a torn one, so it is weaker than the commit record.
- **A checksum and position in every sector** tells a torn sector (an older one) from a damaged one with almost no bytes. It corrects nothing, misses a lost write, and needs
  a formatted log, because zeros would be valid in the first lap. Not built.
- **Lanes with parity**, as in RAID 4, put the distance into the group itself. Damage at one location then touches a quarter of it, and a quarter is enough parity.

## Decision

The ring is striped over four lanes in units of 64 KiB, and a commit writes the XOR of its lanes into one of two slots. For a group of up to 64 KiB that XOR is a copy, so
one mechanism gives the best column at both ends. All writes are submitted together through io_uring, and one `fdatasync` follows.

| Group | Bytes added, with the slot's descriptor of 4 KiB |
| --- | --- |
| 16 KiB | 125% |
| 128 KiB | 53% |
| 400 KiB | 33% |
| 2 MiB | 25% |

The details that correctness needs:

- **Two slots.** With one, a torn commit destroys its predecessor's parity before anything states that the predecessor is durable.
- **Gaps.** A group that wraps lies at the end of one lane and the start of the next, which would be one location. Each gap is 1/64 of the file, so "one location" means any range of up to
  256 KiB in the smallest log and 8 MiB in one of 512 MiB. Gaps and slots take 14% and 6.5% of those logs.
- **A restart writes a rebuilt group into the ring**, and then voids the slots by its new run id. Parity can also complete a torn group, which is then served and must stay.
- **A slot's descriptor states that earlier groups are durable**, so damage to them is reported, as before, even if their successor is torn.
- **A log of an earlier release** has no room for slots. It is continued with commit records until the clean stop that removes it. Converting it would need a complete checkpoint before the
  server answers, which a full filesystem prevents.

What became weaker: damage at two distant locations of the very last group, after a crash and before any later commit or checkpoint, passes for a torn write. The commit record reported
that, unless it was one of the two locations. What became stronger: damage at one location of the last two groups needs no salvage.

## Result

Four nodes with four mounts each, 3 s of deliveries, `--flush-latency 1ms`, alternating with 8ce94b6 at a load average above 150. The times show only the order.

| | Flushes for a commit | Mean commit, µs | Mean group, kB | Slot bytes for a logged byte |
| --- | --- | --- | --- | --- |
| 8ce94b6 | 2 | 957, 1,304 | 21, 22 | |
| Parity | 1 | 713, 781 | 18, 18 | 1.01, 1.02 |

**`--flush-latency` is charged as before:** each durable request is held until that long after its own arrival, or until its commit has ended if that is later. A client that makes two
serial durable requests pays twice. The log's two flushes were never charged twice, because they ran inside the hold. This change therefore gains only where a commit outlasted the hold, or with no hold.

## Tests

`LogParityTest` erases ranges around each lane and slot, for five group sizes and for a group that wraps, and combines power losses with damage. Each of these planted faults failed it:

| Fault | Failing test |
| --- | --- |
| One slot | `PowerLossInACommitWithDamageToItsPredecessorDropsNoCommittedGroup` |
| No parity for groups above 64 KiB | `DamageAtAnyOneLocationOfTheLastGroupIsCorrected` and three more |
| No gaps | `DamageToAGroupThatWrapsIsCorrected` |
| The restart does not write a rebuilt group | `RestartWritesAReconstructedGroupBeforeItsSlotIsReused` |
| Descriptors do not state durability | `SlotOfATornCommitStatesThatItsPredecessorIsDurable` |

`CompatibilityTest` replays the logs of crashed volumes of every release. Bug 10's tests changed as follows.

| Test | Change |
| --- | --- |
| `ErasedLastGroupIsDetectedAsSoonAsItsCommitHasEnded` | Now `...IsCorrected...`: it requires the data. The old assertion moved to `LogWithoutParityIsContinuedWithCommitRecordsAndSalvaged` |
| `FlippedBitInTheLastGroupIsCorrected` | Also erases the slot, so that it still tests the byte parity |
| `CorruptionBeforeTheEndOfTheLogIsDetected`, `SalvageReportsWhetherAnyGroupIsLost`, `SalvageAppliesTheGroupsAroundACorruptOne` | More groups follow the damaged one, which would otherwise be corrected |
| `StorageDamageTest.DamageToTheLastGroupBeforeACrashIsReported` | Now `...IsCorrectedOrReported`: if fsck accepts the damaged log, the restarted cluster must have the file |
| `PowerLossAtAnyRequestLeavesAMatchingPair` | 20 requests in place of 12, because the first lap's padding is eight writes |
