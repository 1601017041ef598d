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
