# 632: a mass removal stalls other nodes' creates in that directory

**Found by** an independent tester of the limits of scale.

**Symptom.** No fault. While 256 threads of one node removed 200,000 files in batches, another node's create in that directory took 17 to 54 s. With 4 threads it stayed below 3 s.

**Cause.** A sole writer has the directory's root exclusively while it waits for a bucket and an inode, so its removals ran one disk read at a time.
`NodeLockTable` also served every local waiter of a grant before it answered a revocation.

**Fix.** Two rules, each with its own test:

- A change that has waited below the root, and finds three local writers queued for it, starts a shared period. The queued ones then take the root shared. This also covers puts, links and renames.
- The waiters of a grant delay a revocation for 20 ms, plus the turn in progress. That holds for every lock, and for calls that fail and so start no period.

| One node removes 200,000 uncached files; tmpfs, 1 ms flush, a loaded machine, one run each | Removals a second | Slowest create of another node |
| --- | --- | --- |
| 1,000 in flight, before | 1,400 | 0.97 s, median 0.55 s |
| After | 13,400 | 0.06 s, median 0.003 s |
| 32,000 in flight, before | 2,400 | 14.8 s, median 14.2 s |
| After | 5,000 | 1.2 s, median 0.003 s |

**Tests.** In `LargeDirectoryStallTest`, with the simulated times without the fix: `MassRemovalStallsNoCreateOfAnotherNode` (10.0 s), `FailingRemovalsStallNoCreateOfAnotherNode` (2.4 s) and
`ConcurrentRemovalsOfOneNodeReadTheirInodesInParallel` (9.8 s for 6,000 files). The tester's script now has a slowest create of 1.7 s.

**Cost.** While one node changes a large directory with several callers that wait, and for up to 0.8 s afterwards, a `stat` of it needs a query, as with several nodes.
Buckets that become empty in that time merge at a later listing or at `rmdir`, and not at once.

With 32,000 removals in flight, the locks still exceeded the node's cache of 16,384, and the orphan table and the journal filled. [634](634-memory-grows-with-callers.md) now bounds the operations in progress.
On a later day the script's slowest create was 0.1 s with that bound and below 0.1 s without it, so the 1.7 s did not repeat. The node took 192 MiB instead of 297.

**Rejected on paper.** Reading the inode before the root is locked costs each uncontended removal an upgrade, and each kind of change would need its own first pass.
A limit of the number of turns would cut short a batch that needs only microseconds for each.
