# 960: a mounted node that was refused hung without a report

**Fixed. Found by** an independent tester of the operator's tools.

**Symptom.** The lock servers had another lease, or another machine had taken the node's id. Its calls waited for good, `status` exited with 0, and `TandemfsNodeStalled` never fired.

**Cause.** The supervisor replaces a refused process each second. Each failed scrape ended the alert's pending period, and no process stayed connected long enough for `status`.

**Fix.** The rule uses the last sample of the past hour. The coordinator remembers the refusal of a rejoining process for a lease and 5 s, and `status` reports it.

**Test.** The two `NodeExitTest.CallsWaitWhile` cases, and `tests/monitoring/alerts_test.yml`.

**Cost.** `status` fails for that long after such a node has been stopped.
