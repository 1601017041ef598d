# 633: some removals starve after each node has polled the directory

**Found by** an independent tester of the limits of scale.

**Symptom.** No fault. Several nodes read a large directory's attributes and then remove its files in batches. Some batches took up to 89 s in 2.5 million entries.

**Cause,** from reading `fs/directory/directory_times.cc`. No shared period started, because each node made so many changes in its turn that the root's contention count returned to 0.
A node that had the root cached in shared mode queued its callers for the upgrade lock. Each of them then got one change for each whole turn of another node.

**Fix.** That of [632](632-mass-removal-stalls-others.md): local writers that are queued for the root or for its upgrade lock start a shared period.

**Test.** `LargeDirectoryStallTest.NoRemovalStarvesAfterEachNodeHasPolledTheDirectory`. Without the fix, one removal took 29 simulated seconds. The tester's script now has a slowest batch of 0.09 s.

**Cost.** See 632.
