# 632: a mass removal stalls other nodes' creates in that directory (open)

**Found by** an independent tester of the limits of scale.

**Symptom.** No fault. While 256 threads of one node removed 200,000 files in batches, another node's create in that directory took 17 to 54 s. With 4 threads it stayed below 3 s.

**Cause,** from reading. `remove_name` reads the file's inode while it has the directory's root exclusively, so the removals run one disk read at a time.
`NodeLockTable` serves every local waiter that precedes a revocation before it releases the lock. A fix must bound that turn, or read the inode first. Neither was tried.

**Test.** `LargeDirectoryStallTest.MassRemovalStallsNoCreateOfAnotherNode` is an expected failure. Behind 6,144 removals of uncached files, the create takes 10 simulated seconds.
