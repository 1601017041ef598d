# 137: a lock server's restart early in a pause lost uncontended locks

**Found by** an independent tester of the fix of bug 24.

**Symptom.** A node was paused, and a lock server was restarted at once with SIGTERM. At the rejoin, a holder of uncontended locks was killed.

**Cause.** The server transferred only the locks of nodes that were not active. A paused node stays active for a lease, and reports nothing.

**Fix.** It transfers all file locks. A node's report supersedes them, as before.

**Test.** `ExpiredLockTransferTest.RestartsBeforeTheLeaseEndsCostOnlyTheContendedLocks` failed without the fix. The original case passes,
and so does the [lock load](24-uncontended-lock-lost.md#independent-check), with 19,547 increments.

**Cost.** A larger transfer. The record of a lock that is released during the move can stay on the new server, where it blocks nobody.

**Failed attempts and wrong guesses.** None.
