# 170: a waiting node was admitted to an older image

**Found by** an independent tester of the operator's tools.

**Symptom.** A backup from a clean stop was served after `take-over`, while node 1 was still mounted. Node 0 had been started before the servers.
In 11 of 59 restores it mounted, lacked a confirmed message, and kept confirming new ones.

**Cause.** The backup's view lists no lease, so the coordinator admitted the first node that connected. A later refusal stopped only new admissions.
The reply that admitted a node could also lack the version of the view record, so the node knew no later state until its next heartbeat.

**Fix.** `take-over` sets `has_stale_leases` in the view record of a cleanly stopped volume, so the coordinator waits one lease for connections.
The coordinator renews no lease while a connected node knows a later state, so admitted nodes are fenced and wait. Every granted lease carries the version.

**Test.** The three cases of `RestoredViewRecordTest` failed on the old coordinator, before their set-up set the flag as `take-over` now does.
`RestoredBackupTest.CoordinatorWaitsForALeaseAfterATakeover` failed without the change to `take-over`. The tester's script passes its 18 restores.

**Cost.** The first start after such a `take-over` takes one lease more. A forgotten node that returns after a deliberate restore stalls every node until it is stopped,
and their programs can lose file locks. It used to block only admissions.

**Second fix.** A lock server keeps a node's refusal for two leases after its connection has closed, which covers the restart of its process. That holds for the view record's version
and for the verification of its journal. When a refusal begins, the coordinator fences the admitted nodes at the block server at once, so they confirm nothing more.
The cluster therefore accepts an older image two leases after the last such node has stopped.

`RestoredViewRecordTest.RefusalOutlastsTheConnectionOfTheLaterNode`, `LateConnectionFencesTheMembersBeforeTheirLeasesEnd` and `RestorationTest.RefusalContinuesAcrossARestartOfTheRefusingProcess` failed without it.
On real processes, three restarts of the refusing node admitted the waiting one three times before, and never after. Its recovery began 0.6 s after the refusal instead of 2.0 s.

**Still open,** as part of [11](11-older-image-and-ownership.md). Nodes use the older image while no node that knows better is connected or was in the last two leases.
`PausedLaterNodeTest.OlderImageIsRefused` is the expected failure.

- A node that has not yet connected cannot be waited for. The copy does not list it, so the servers see the same as after a deliberate restore with that node stopped, which must end in service.
- A longer absence is the same as the documented way to accept an older image, which is to stop the node. Keeping the refusal until the lock servers restart would close that case, but end that procedure.
- A forgotten node stalls all others after a deliberate restore. Its return is the same event as the late connection after an accidental one: the same image, `take-over` and heartbeat.
  The cluster cannot continue in one case and stop in the other without a new command for the operator's intent, so it stops, and logs the node's id.

**Failed attempts and wrong guesses.** The first version waited at every start after a clean stop. It failed `Admission.CleanlyStoppedVolumeStartsWithoutLeaseWait`.

**Checked by** a second independent tester, who found no regression. No node was refused and no confirmed file was lost in 215 random sequences of stops, kills, pauses,
repairs, `take-over` and failovers, on image files and on two loop devices, or in 99 power losses. Clean and crashed volumes of f7b7a14 survive `take-over`.
The other nodes resume once a forgotten node is stopped. Recorded histories under faults passed with 3 and 16 nodes.

That tester found one more trigger of the open part. The refusal lasted only while a node that knew the later state was connected. When the only such node's process
was killed and replaced, a waiting node mounted the older image, confirmed a delivery, and was fenced again within 1.5 leases: 3 of 3 runs, and 0 of 3 without the kill.
With 55789ad it stayed admitted. The second fix covers it.

**Independent check** of the second fix. In three runs, a node on the older image confirmed its last delivery within 20 ms of the later node's return. In one, it confirmed none across four kills of that node's process,
and resumed 4.2 s after its stop, with every delivery. A deliberate restore under running lock servers mounted in 4.9 s.
Once a node had mounted the older image, serving the current one did not end the wait, in 3 of 3 runs and with a62285d: that node then refuses it, and has to be stopped.

**Closed** by the lock servers' [high-water marks](../high-water-marks.md), which refuse the image whether or not a node is connected. `tandemfs restore` is the
command for the operator's intent: a forgotten node has an earlier incarnation, stalls nobody, and exits. `HighWaterMarkTest.OlderImageIsRefusedWhileTheLaterNodeIsPaused`
replaces the expected failure. `take-over` no longer sets `has_stale_leases`.
