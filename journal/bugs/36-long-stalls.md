# 36: overlapping faults stall for more than 3 s

**Found by** independent testers of locks, of faults and of resource limits.

**Symptom.** A node's death, and the coordinator's 1.7 s later, stalled others for 3.7 s. Repeated restarts of the coordinator
postponed a recovery for as long as they lasted (bug 71). One slow node stalled others for up to 4.5 s.

**Cause.** A new coordinator renewed every lease. A slow node keeps its lease.

**Fix.** The view record lists up to 8 nodes that have been silent for a quarter of a lease, with the age of each lease, and a
successor subtracts it. No lease is granted to a node while the disk may list it. `model/lease.pml` verifies that rule.

**Open.** The slow node; one fix was tried and undone. `StallTest.SlowNodeStallsOthersNoLongerThanADeadOne` is its expected failure.
A lease cannot be taken back, so a holder that renews it t seconds into a wait and then stops blocks the waiter for t + 2 s. A bound of 3 s
therefore means fencing each holder that has been slow for 1 s, which is what `lease = "1s"` does. That would kill lock holders on machines that are only busy.

Rule `stall` now limits three of the four history tests to 3 s. They run alone, and a stall excludes the time for which the machine delayed a probe thread.
In 24 runs at a load average of 70 to over 300, their longest stall was 2.65 s. It stays off in `history.FencedSurvivors`: one of 8 runs had a directory move of 3.18 s,
which returned 1.04 s after a paused node had rejoined. Six more runs, at a load average of 100 to 340, did not repeat it: their longest stall was 2.28 s.
The cause is not established. The likeliest is scheduling: a move waits for a chain of helper threads on each other mount, and the probe thread discounts only its own delays.
In another loaded run, a move returned 0.5 s after the other stalled calls, with the paused node still stopped. Under `strace -f`, which slows each thread start, moves took up to 2 s far from any fault.

**Test.** The two stall cases of `SilentNodeTest` failed for all 8 seeds without the fix. The original cases now stall for 2.07 s and 2.0 s.

**Cost.** A node that was silent gets its next lease one write of the record later. The record now fills its block.

**Failed attempts and wrong guesses.** A coordinator that [renews no lease after irregular heartbeats](../../experiments/slow_node_fence/README.md) cut a stall of 5.3 s to 2.0 s.
But it also killed the lock holder of a node that ran for 50 ms between pauses of 0.8 s, and had stalled nobody for longer than one pause. Heartbeats do not show whether a node keeps up with
revocations, and a killed holder is worse than a stall, so it was undone.

The only timeout of 1 s in a move, that of the remount in `MoveFollower`, was suspected of the 1.04 s. In a traced run of 40 pauses, remounts were rare and took milliseconds.

## Independent check

On real processes, a node was paused and the coordinator was killed 0.4, 0.7, 1.2, 1.7 or 1.9 s later. A reader stalled for
2.08 to 2.31 s. In the [lock load](24-uncontended-lock-lost.md#independent-check), 116 faults of lock servers never fenced the node without a fault.
`SilentNodeTest` is as strict as the tests that it replaced, but runs in simulated time.

## Verdict

It stays open, with its expected failure. Limiting the bound of 3 s to failed nodes was proposed and rejected: the argument above shows only that a lease cannot enforce the bound.
The test's stall is the sum of one revocation for each lock on the path, and work on the speed of handoffs may shorten it.
