# 606: After SIGTERM to a node, its unit stayed down and Postfix bounced mail

**Found by** an independent tester, who followed the deployment guide under systemd.

**Cause.** The node unmounted and exited with 0. `Restart=on-failure` left the unit down, and `Requires=` stops nothing when a unit ends by itself. The guide omitted the status filter.

**Fix.** The unit restarts after any exit, and systemd restarts its dependents with it. The guide's set-up includes the filter, which makes Postfix retry a Maildir delivery until the volume is back.

| Rejected | Reason |
| --- | --- |
| `BindsTo=` alone | The mount is gone before systemd sees the exit, so a delivery can still bounce |
| Ignoring a SIGTERM that is not systemd's | `systemctl kill` has the same sender as a stop. An aborted connection or `umount` would still need the filter |

**Tests.** `StoppedNodeMailTest` reads the setting from the guide, and delivers while the volume is unmounted. `tests/packaging/run-in-vm` sends SIGTERM to both processes during deliveries.

**Cost.** `umount` no longer stops the unit for good. The filter also retries a Maildir failure that is permanent, until Postfix's queue lifetime ends.
