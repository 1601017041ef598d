# 40: one broken link blocks a node, and a lock cycle over two files hangs

**Found by** an independent audit of the documents, and a tester of faults.

**Symptom.** A node that could not reach one lock server stalled until the link returned. Two processes that locked two files in
opposite orders waited for ever.

**Cause.** Only a server that most nodes could not reach lost its shards or its role. The deadlock search saw one file.

**Fix.** A node's heartbeats name the servers that are silent while another answers, and the coordinator drops such a server after about
a lease. A server that hears more nodes than the coordinator for 0.7 leases replaces it. All byte-range locks are in one shard,
and its search follows waits across files.

**Remainder.** If no lock server is reachable from all nodes, some node still waits. A process is a different owner on each mount, so a
cycle that depends on one process using two mounts is not detected. The first needs a relay between lock servers, which was not tried.
For the second, the kernel scrambles a lock's owner with a key of each mount, and a process id is no substitute: threads can have separate descriptor tables, so it would give false EDEADLK.

**Test.** `BrokenLinkTest` timed out without the fix, for the coordinator and for another server. `LockProgressTest` replaces two expected
failures, which both showed the bug before the fix. Both original cases pass.

**Cost.** One node's broken link takes a server from all nodes. One server handles all `fcntl` locks.

**Failed attempts and wrong guesses.** A [prototype](../../experiments/deadlock_by_process_id/changes.patch) followed waits by process id. Two processes in a cycle through
two mounts got EDEADLK. So did a thread with its own descriptor table that was in no cycle, and that got its lock on a local filesystem and without the prototype.
A comparison of descriptor tables with `kcmp` between the nodes of one machine was not built.

## Independent check

The search across files gave EDEADLK without a cycle: [bug 136](136-false-deadlock.md). In the [lock load](24-uncontended-lock-lost.md#independent-check),
which also broke one or two links of a node 12 times, no call failed, and the node without a fault was never fenced.
`LockProgressTest` is as strict as the tests that it replaced, apart from longer timeouts.

`LockProgressTest` allowed 30 s for EDEADLK where the expected failure had allowed 3 s. With 3 s restored, it passed 30 of 30 runs. Its broken link had 90 s instead of 6 s. With 6 s restored, it passed 32 of 32 runs at a load average of 75, and ctest runs it alone.

## Verdict

The broken links are a stall that changes nothing. A relay could end it, so it is no impossibility. `LockProgressTest.CallsWaitWhileNoLockServerReachesAllNodesAndLoseNothing`
breaks one link of each of two nodes for three leases. No `mkdir` fails, and each takes effect once after the links return.

The cycle is a limit. In Linux 6.1 and 6.12, `fuse_lock_owner_id` (`fs/fuse/file.c`) encrypts the address of the caller's descriptor table with `scramble_key`, which `fuse_conn_init` draws at random
for each connection. No request therefore shows that two mounts have the same owner. Local detection is incomplete too: `posix_locks_deadlock` (`fs/locks.c`) stops after `MAX_DEADLK_ITERATIONS`, which is 10.
`LockProgressTest.CycleThroughTwoMountsOfEachProcessWaitsUntilASignal` shows that neither process gets both locks, that a signal ends one wait, and that the other process then continues.
