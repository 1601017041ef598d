# A node without the block server, and corrupt metadata, raised no alert

## Found by

An independent tester, with Prometheus and the packaged rules.

## Symptom

A node's calls waited for 90 s while `status` exited with 0 and no alert fired. None fired for a directory that gave EIO.

## Cause

The node had given up its admission, so the view showed it as absent, like one that has unmounted. No rule used
`node_is_admitted`. A corrupt page was only logged.

## Fix

A heartbeat says that its node is rejoining, and `status` reports such a node as a problem. `TandemfsNodeStalled` fires after a
minute without an admission. Its gauge now exists from the start of the process, because a restarted one may never reach the
block server. `TandemfsDamagedMetadata` fires on the new counter `fs_corrupt_pages_total`, until the process ends.

`status` asks only the servers. It still exits with 0 for corrupt metadata, and for a node that no lock server hears.

## Test

`FaultReportTest`, and `tests/monitoring/alerts_test.yml` for the rules. The tester's script showed both alerts in Prometheus.
