# 480: the reload of a node from fstab failed after `systemctl daemon-reload`

**Found by** the first run of the standby's procedure under systemd, which reloads each node after it has installed a unit.

**Symptom.** `systemctl reload` failed with `PID: Value \$MAINPID not in range`, and the node kept its old program and settings.
The installation of a package runs `daemon-reload`, so every upgrade of such a node would have failed.

**Cause.** The mount helper creates a transient unit. systemd 252 writes its `ExecReload` to a file with a backslash before the dollar sign, and keeps
that backslash when it reads the file again.

**Fix.** The command has no argument. `tandemfs reload` takes the id from `MAINPID` in its environment, which systemd sets.

**Test.** `check_upgrade` in `tests/packaging/check-units` now runs `daemon-reload` first.
