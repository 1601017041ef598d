# 910: the role of coordinator alternated when all processes lacked CPU time

The fix of [639](639-slow-coordinator-link.md), in b914b1b8, caused it.

**Found by** `tests/packaging/run-in-vm` on a host with 53 to 75% steal time, and then reproduced in the simulator.

**Symptom.** Takeovers interrupted recoveries again and again.

**Cause.** A candidate compared its latest ping with the coordinator's. When every process is paused at random, some candidate always has two lucky pings while the coordinator has an unlucky one.

**Fix.** A candidate counts its longest round trip of the last one to two leases, including its own stall before a ping. A window twice as long gave the same figures.

These are the takeovers in a simulated minute, and in parentheses the seconds until a silent node is recovered, as means of 12 seeds. Each process pauses and runs for random times up to those given.

| Pause and run, ms | 502501e2 | Before | With this fix | Also with [912](912-starved-server-stays-by-luck.md) |
| --- | --- | --- | --- | --- |
| 200 and 50 | 0.7 (4.3) | 1.0 (4.4) | 0.8 (4.5) | 0.1 (4.2) |
| 300 and 100 | 1.1 (4.8) | 7.1 (5.8) | 1.2 (4.9) | 0.0 (4.9) |
| 500 and 200 | 0.7 (6.2) | 12.3 (7.7) | 1.0 (6.4) | 0.0 (5.7) |
| 1,000 and 500 | 0.2 (8.0) | 10.0 (8.7) | 1.0 (7.9) | 0.5 (8.2) |

With runs of only 20 ms between pauses of 500 ms, no version serves usefully: nodes have a lease for 13 to 26% of the time.

**Wrong guess.** The timeouts in listening time, which had replaced counts of polls, were suspected first. The reasons in the log named the round trip in three quarters of the takeovers.

**Test.** `StarvedHostTest.RoleOfCoordinatorDoesNotAlternate` counted 51 to 73 takeovers without the fix, and permits 24.

**Cost.** For up to two leases after a stall of all candidates, none replaces a coordinator for its slow link. A silent coordinator is replaced as before.
