# 34: many callers take a node above 256 MiB

**Found by** an independent tester of resource limits.

**Symptom.** 1,000 writers took 1,134 MiB, and 600 directory streams 735 MiB.

**Cause.** Probably that each request and each stream has its own buffers, with no common bound.

**Open.** No fix has been attempted.

**Expected failure.** `NodeMemoryTest`.
