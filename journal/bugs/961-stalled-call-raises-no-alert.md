# 961: a call could wait for good without a report

**Fixed. Found by** an independent tester of the operator's tools.

**Symptom.** A node's link dropped only large packets. It rejoined every 1.9 s and its write hung, while `status` exited with 0 and no alert fired. Neither could see any other hung node that still sent heartbeats.

**Cause.** Each report was for a known cause. Nothing measured the effect.

**Fix.** Each second the node samples the age of its oldest FUSE request, except the waits for a file lock or a watch. `TandemfsCallStalled` fires at a minute. From 10 leases the heartbeat has a flag, and `status` fails.
A successor without an identity now also says that it is rejoining, so that `status` reports it until it serves.

**Test.** `StalledCallTest` for `status`, and Prometheus with a paused block server in `tests/monitoring/run`.

**Cost.** One pass over the requests in progress each second, and no clock reading for a request. A call that rightly takes that long, such as a very large put, is reported too. A restart of the node's process resets the ages.
