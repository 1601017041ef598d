# 36: overlapping faults stall for more than 3 s

**Found by** independent testers of locks, of faults and of resource limits.

**Symptom.** A node's death, and the coordinator's 1.7 s later, stalled others for 3.7 s. Repeated restarts of the coordinator
postponed a recovery for as long as they lasted (bug 71). One slow node stalled others for up to 4.5 s.

**Cause.** A new coordinator renewed every lease. A slow node keeps its lease.

**Fix.** The view record lists up to 8 nodes that have been silent for a quarter of a lease, with the age of each lease, and a
successor subtracts it. No lease is granted to a node while the disk may list it. `model/lease.pml` verifies that rule.

**The slow node** is fixed separately, [below](#the-slow-node).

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

## The slow node

A node that ran for 0.2 ms between pauses sent a heartbeat in each run, but needed one run for each step of each handoff. We first argued that a bound of 3 s means fencing each holder that
has been slow for 1 s, since a lease cannot be taken back. That was wrong: the node can withhold the heartbeat itself, and what it lacks is turns of its event loop, not time.

A heartbeat that is 20 ms late is now sent only after 8 sleeps of 2.5 ms. Each renewal thus proves 9 turns that are far enough apart for a round trip and a flush. A node that cannot get them within
a lease is fenced as soon as a dead one. No message changes, and safety does not depend on the rule.

`experiments/slow_node_fence/measure_stalls.py`, one run of 10 s for each row, at a load average of about 150:

| Stopped | Running | Longest `open`: before; first attempt; now | Holder of a contended lock: before; first attempt; now |
| --- | --- | --- | --- |
| 0.4 s | 0.2 ms | 3.2; 2.8; 2.0 s | Survives; survives; killed |
| 0.8 s | 0.2 ms | 5.3; 2.0; 2.0 s | Killed in all |
| 0.8 s | 50 ms | 0.8 s in all | Survives; killed; survives |
| 1.5 s | 50 ms | 1.5 s in all | Survives; killed; survives |

| Option | Why not |
| --- | --- |
| Wait for 20 ms without a stall | A node whose loop iterations each take 150 ms, under a sanitizer or an emulator, would never renew |
| The rewrite's [shorter lease](../hot-path-rewrite/stalled-nodes.md) after a stall | It fences the last two rows |
| Withhold the heartbeat until all revocations are answered | A healthy holder that waits for a dead node's lock would be fenced |
| Return all cached locks after a stall | The node's own calls take them again, and each dirty one needs three turns |

**Cost.** The first row. The longest single pause that a node survives is 20 ms shorter.

**Limit.** A node that gets 9 turns in a lease and needs more than 13 exceeds the bound.

**Tests.** `StallTest.SlowNodeStallsOthersNoLongerThanADeadOne` is an ordinary test. `SilentNodeTest.NodeThatRunsOnlyForMomentsIsRecoveredAsSoonAsADeadOne` failed for all 8 seeds without the fix.

## The slow link

A node behind a slow link sends its heartbeats, and cost a waiter one round trip for each lock on its path. Requiring 9 round trips for a renewal was rejected:
a slow link of the coordinator would fence every node. Instead the node measures its pings of each lock server. After three slow ones in a row, a revocation makes it
return all its exclusive locks at once. It is not fenced, so its programs keep their file locks.

| 12 directories, 100 ms each way | Stall |
| --- | --- |
| Evicting the idle exclusive locks | 3.73; 3.77; 3.78 s |
| Also those under the guard that follows a known directory | 1.18; 1.18 s |

The first version missed that the node keeps a shared guard on each directory that its kernel knows, so half of the locks were never idle. Demoting those to shared was
rejected on paper: if that release crosses a revocation whose waiter then leaves, the node's answer can cross the grant of an upgrade. They are now released as after a revocation.

With the threshold at 0, the simulator made about 200 such evictions in each seed, and 150 seeds passed. `StallTest.NodeBehindASlowLinkStallsOthersNoLongerThanADeadOne` is the former
expected failure, with its limit. With only the link to the block server slowed, the same call did not exceed the bound, because the pages were already at home.

**Limit.** A call that starts together with the slowness waits for those three pings. With a round trip near 1 s, that alone takes 3 s.
