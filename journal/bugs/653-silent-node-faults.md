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

## Three more alerts

| Fault | Alert | Checked with |
| --- | --- | --- |
| A daemon is dead, paused or unreachable | `TandemfsDaemonDown`. The job's name is the operator's choice, so the rule selects the targets that have exported a counter of tandemfs in the past hour, and then its own series | Prometheus in `tests/monitoring/run`: a paused node, a killed node and a killed lock server |
| The filesystem under the image is full | `TandemfsImageFilesystemFull`, on a new gauge of the block server that makes the test of `status` | The same, on a tmpfs that is filled and emptied |
| The timer's snapshot has failed | `TandemfsSnapshotFailed`, on the node exporter's state of the unit | By hand: Debian 12's systemd, node exporter and Prometheus in a virtual machine, with a failing and then a succeeding unit. CI checks only the rule |

A marker file that `snapshot create` writes and the block server exports was rejected. It would miss a command that cannot start or read its settings.
A daemon that Prometheus has never reached raises no alert.
