# 982: A late write of the owner record replaced a serving owner without a fence

**Found by** an independent tester of the block server.

**Symptom.** With a fence command instead of reservations, the owner restarts cleanly while the standby's write of the owner record is delayed. The restarted server serves, the late record replaces it, and the standby serves after 3 s without a fence. A write that the first host's path still held then destroyed fsynced data.

**Cause.** After contention, an acquisition relied on the lease alone. That ends no write in flight. The model had reservations and the bare lease, but no fence command with queued writes.

**Fix.** Before its first other write, an owner copies its record to a writer sector, and checks the record again. It clears the copy when it releases the volume. A process that finds another host there without having fenced it restores that host's record, and is then refused or fences as usual. It looks after its own write of the record, and at its start, for the case that it was killed in between.

| Rejected | Reason |
| --- | --- |
| A fence after any contention | A restart that merely coincides with the standby's claim would power off a healthy host |
| Restoring the owner's token too, so that it carries on | The model found that this revives an owner that an earlier release has deposed |
| The record in the claim sector | A contender that had lost would be named as the owner, and both would fail |

**A bug of the fix.** Another tester let 502501e2 take over from a crashed owner, and stop cleanly. The copy was then stale, and the next start restored it and fenced a host without need. A start now restores the copy only if the claim token is still that owner's.

**Cost.** One more write for each start and stop. An owner of 502501e2 writes no copy, so the bug remains while one host runs that release. A `take-over` that is killed before it ends must be repeated.

**Tests.** `VolumeOwnershipTest.LateContender*` and `DisplacedOwner*`. `model/ownership.pml` now has a fence command, and finds a counterexample without either of the two checks.
