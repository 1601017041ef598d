# 662: a shutdown could log out of iSCSI before the block server had stopped

**Found by** a review of the units.

**Symptom.** `systemd-analyze` showed no order between the block server's units and `open-iscsi.service` or `multipathd.service`. An owner that loses its device during a shutdown cannot release the volume, so its standby fences it. No shutdown was run to show that.

**Cause.** Those services have no default dependencies, and precede only `remote-fs-pre.target`, as the block server does.

**Fix.** Both units are ordered after them. A lock server on the same machine is ordered after the standby's unit too.

**Test.** `BlockServerUnitTest.StopsBeforeTheServicesOfItsDevice`.

## Two more leads of that review

- **A second takeover on NVMe skips the abort: not reproduced.** Since [603](603-multipath-preempt-without-abort.md), holding the reservation does not count as a fence. Debian's sources of 6.1 and 6.12 pass the abort on,
  and unregister for the key 0. Their NVMe target has no reservations, so nothing was run.
- **`fs.fuse.default_request_timeout` and `max_request_timeout` abort a waiting mount: true by the kernel's source, and not run,** because they apply to the whole machine. `init_server_timeout` lets a filesystem ask for another
  timeout, but not for none. Both are 0 by default, and the manual lists the limit.
