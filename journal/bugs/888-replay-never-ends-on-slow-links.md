# 888: on slow links, the replay after a restart of the block server never ends (open)

**Found by** a developer, in the simulator, while writing the test of [887](887-restart-stall-grows-with-the-nodes.md). It has not been tried on real processes.

**Symptom.** With 32 nodes whose links each have 80 Mbit/s, no call returned in 5 simulated minutes after a restart of the block server. The coordinator logs
`replay of all journals will be reassigned: replayer node N: stopped sending heartbeats` every 1.5 s. Service resumes once the links are faster.

**Cause.** The replayer reads 2 MiB of each of 8 journals at once. Its heartbeats queue behind those 16 MiB, which takes more than half a lease below about 130 Mbit/s.
The coordinator then fences the replay, and the next node starts from the beginning. The simulated link has one queue, as a switch with a deep buffer does. With fair queueing the heartbeats would pass.

**Test.** `SmallRestartStallTest.RecoveryEndsAt40Megabits` is an expected failure.

**No fix was tried.** The replayer could limit its bytes in flight by their latency, and the coordinator could double its timeout with each reassignment.
