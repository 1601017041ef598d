# 746: the power fence turns off a healthy node of an older protocol (open)

**Found by** a review of the manual's limits. [77](77-power-fence-hits-healthy-machine.md) has the other ways in which a healthy machine is turned off.

**Symptom.** If the lock servers are upgraded to another protocol before a mounted node, its machine is powered off. So is a machine that is only overloaded for longer than a lease.

**Cause.** The coordinator refuses the node's handshake, so it cannot learn that the node has given up its admission. An overloaded machine sends nothing, like a frozen one. No fix was tried.

**Test.** `UpgradeTest.PowerFenceSparesANodeThatIsUpgradedAfterTheServers` is an expected failure. The overload has none: no test can tell it from the pause that `PowerFenceTest` requires to be fenced.
