# 746: the power fence turned off a healthy node of an older protocol

**Found by** a review of the manual's limits. [77](77-power-fence-hits-healthy-machine.md) has the other ways in which a healthy machine is turned off.

**Symptom.** If the lock servers were upgraded to another protocol before a mounted node, its machine was powered off.

**Cause.** The coordinator refused the node's handshake, so it could not learn that the node had given up its admission.

**Fix.** A refused node opens a connection to a service that has no version. It reports the three fields of a heartbeat that identify an admission and its end.
It gets no view, so it learns of its expulsion only from the array's fence, at its next ping. While its reports arrive, the coordinator waits up to two leases for that.
A report that the admission has not ended spares nobody.

**Test.** `UpgradeTest.PowerFenceSparesANodeThatIsUpgradedAfterTheServers` was the expected failure. `PowerFenceTest.AdmissionReportSparesOnlyTheAdmissionThatItEnds` checks both directions.

**Rejected.** A mark in the journal header: the node is fenced by then, and the block protocol may have changed too.

## Limits

A node of the released program sends no report, so that upgrade still needs the nodes first.

A machine that is overloaded for longer than a lease is still powered off, and no fix exists. Take two runs in which a node sends nothing: in one it lacks CPU time, in the other its machine is frozen with its clock.
The servers receive the same in both, and must turn the frozen one off. TCP's acknowledgements do not separate them: a hypervisor or a proxy can send those, and they do not show how far the machine's clock has run.
