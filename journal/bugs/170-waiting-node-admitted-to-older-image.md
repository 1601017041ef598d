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

**Still open,** as part of [11](11-older-image-and-ownership.md). Nodes can use the older image until one lease after the node that knows better has connected. That happens if it
is paused or cut off throughout the wait, or if there is no wait: without `take-over`, or for a copy that lists no node and has a log or was never served.
`PausedLaterNodeTest.OlderImageIsRefused` is the expected failure.

**Failed attempts and wrong guesses.** The first version waited at every start after a clean stop. It failed `Admission.CleanlyStoppedVolumeStartsWithoutLeaseWait`.

**Checked by** a second independent tester, who found no regression. No node was refused and no confirmed file was lost in 215 random sequences of stops, kills, pauses,
repairs, `take-over` and failovers, on image files and on two loop devices, or in 99 power losses. Clean and crashed volumes of f7b7a14 survive `take-over`.
The other nodes resume once a forgotten node is stopped. Recorded histories under faults passed with 3 and 16 nodes.

That tester found one more trigger of the open part. The refusal lasts only while a node that knows the later state is connected. When the only such node's process
was killed and replaced, a waiting node mounted the older image, confirmed a delivery, and was fenced again within 1.5 leases: 3 of 3 runs, and 0 of 3 without the kill.
With 55789ad it stayed admitted. The trigger has no test of its own. Remembering the refusal for a lease would only narrow the race, and was not tried.
