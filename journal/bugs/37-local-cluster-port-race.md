# 37: local clusters selected the same port

**Found by** a run of `scripts/test`, in which 1 of 1,184 tests failed.

**Symptom.** `cluster up` failed with "Address already in use" while other clusters were starting.

**Cause.** It tested a random port of 127.0.0.1 by listening, and released it before the server bound it.
A dead server's port was free in the same way until its restart, which fault tests make common.

**Fix.** Each cluster uses its own random address in 127.0.0.0/8. That makes a collision 16 million times less likely, in both cases.

**Test.** `PreparationTest.ClustersThatHaveNotStartedGetDistinctEndpoints` found 17 repeated endpoints among 960 before, and none after.

**Cost.** A script that assumed 127.0.0.1 must read the address from `cluster.toml`, as it already had to for the port.

**Not chosen.** Holding the sockets until the servers have started would not cover a dead server's port.

**Missed at first.** Two security tests and the four guest tests assumed 127.0.0.1, and failed until they used the configured address.
