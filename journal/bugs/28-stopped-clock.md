# 28: a machine with a stopped clock answers stale lookups

**Found by** independent audits of the documents and of the tests.

**Symptom.** After it resumes, it answers from its cache for up to a lease. The project's own test expected that.

**Cause.** Without a power fence, the node's own clock is the only check of its lease.

**Open.** No fix has been attempted.

**Expected failure.** `StoppedMachineTest.FirstReadsAreFreshIfTheClockIsFrozen`.
