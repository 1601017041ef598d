# 633: some removals starve after each node has polled the directory (open)

**Found by** an independent tester of the limits of scale.

**Symptom.** No fault. Several nodes read a large directory's attributes and then remove its files in batches. Some batches took up to 89 s in 2.5 million entries.

**Cause,** from reading `fs/directory/directory_times.cc`. Each node starts with the root's lock cached in shared mode, and the removals then compete for its upgrade without starting a shared period.
One ordinary change on each node beforehand avoids it. No fix was tried.

**Test.** `LargeDirectoryStallTest.NoRemovalStarvesAfterEachNodeHasPolledTheDirectory` is an expected failure. With 3 nodes of 128 callers, one removal takes 29 simulated seconds.
With that change added on each node, none exceeded 3 s.
