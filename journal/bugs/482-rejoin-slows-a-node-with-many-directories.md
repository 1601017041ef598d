# 482: a node that knew 100,000 directories was slow for 10 s after a rejoin

**Found by** `DIRECTORY_COUNT=100000 bench/faults block-restart`. [The earlier measurement](../rejoin-cost.md) had one caller at 100 deliveries a second, on a machine with few mounts.

**Symptom.** No call stalled for over 0.4 s, but the node made a third of its deliveries, and p99 grew to 6.7 s.

**Causes.**
- Until its guards are back, each permission check of a directory parsed two mount tables, to learn whether the mount has another below it. That was a third of the node's time.
- 128 workers kept the event loop busy. A delivery needs about 30 iterations, and each had up to 128 checks.

**Fix.** `SubmountCache` reads a table again only after `poll` has reported a change. At most 4 checks start in one iteration, and 128 may still be in flight.

4 nodes of 4 mounts on tmpfs, one run each, at load averages of 60 to 550:

| Build | Rate | Highest p99 | p99 is normal after |
| --- | --- | --- | --- |
| Before | 750/s | 6.7 s | More than 9 s |
| The cache alone | 1,500/s | 2.3 s, and falling from 3.3 s after the fault | More than 9 s |
| Both | 750/s | 0.5 s | 2.6 s |

In three further alternating runs at 750/s, p99.9 fell from 7.7, 2.9 and 5.2 s to 0.28, 0.50 and 0.27 s, and p99 was normal after 0.9, 2.9 and 1.1 s instead of 7.4 s or more.
[At the peak](../faults-at-the-peak.md#results), where the node shares a busy CPU, the 5 s are still missed.

**Test.** `SubmountCacheTest` counts the reads. No test checks the latency.
