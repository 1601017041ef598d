# 930: on a slow link, the scan of a large directory fenced its own node again and again

**Found by** a developer, when a change of the heartbeats moved the scan in the test of [886](886-stat-scans-after-a-crash.md) to another node.

**Symptom.** At 2 Mbit/s, a `stat` that needed a scan did not return in 5 simulated minutes, and a listing did not in one. The node was fenced for missing heartbeats, and began again.

**Cause.** `BucketReader` kept up to 2 MiB in flight whatever the link's rate, and the heartbeats queued behind them, as in [888](888-replay-never-ends-on-slow-links.md).

**Fix.** Each bucket that takes over 1/8 of a lease shrinks the window, down to 16 buckets.

**Test.** `ImpairedNodeTest.ListingNodeKeepsItsLeaseAt2Megabits`.

**Cost.** A scan has fewer buckets in flight while each takes over 250 ms for another reason.

**Not examined.** Reads and writes of large files are not paced either.
