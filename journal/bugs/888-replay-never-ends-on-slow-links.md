# 888: on slow links, the replay after a restart of the block server never ended

**Found by** a developer, in the simulator, while writing the test of [887](887-restart-stall-grows-with-the-nodes.md).

**Symptom.** With 32 nodes whose links each had 80 Mbit/s, no call returned in 5 simulated minutes after a restart of the block server. The coordinator logged
`replay of all journals will be reassigned: replayer node N: stopped sending heartbeats` every 1.5 s.

**Cause.** The replayer read 2 MiB of each of 8 journals at once, and its heartbeats queued behind those 16 MiB. The replay of a single journal did the same below about 16 Mbit/s.

**Fix.** `PacedDevice` limits the bytes in flight on a replay's connection to what the link has delivered in 1/20 of a lease, and splits larger requests. Scans of directories had the [same fault](930-scan-fences-its-own-node.md).

**Tests.** `SmallRestartStallTest.RecoveryEndsAt40Megabits`, `RecoveryWithADeadNodeEndsAt4Megabits` and `ReplayerKeepsItsLeaseAt4Megabits`.

**Cost.** The window starts at 128 KiB and at most doubles in a round trip, so a replay takes about four more round trips.

**Rejected.** A timeout that doubles with each reassignment: the replayer would still lose its own lease, and a dead replayer would be found later.
