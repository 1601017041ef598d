# 911: the manual's commands for a standby stalled the cluster for 90 s

**Found by** `tests/packaging/run-in-vm`, as a pause that no check limited.

**Symptom.** On a host with a mount from `/etc/fstab`, 93 s passed between the stop of the block server and the start of the standby's unit. All nodes waited.

**Cause.** The manual ran `systemctl disable --now` and then `systemctl enable --now`. The second reloads systemd before it starts the unit, and the guest's journal shows that reload lasting 92 s.
It is short while the block server runs. The likely waiter is the fstab generator, which resolves each mount point, and which systemd gives 90 s.

**Fix.** The first command no longer has `--now`. Both reloads then precede the stop, which the standby's `Conflicts=` causes.

**Test.** `check-units` runs the manual's commands, and now limits them to 80 s. The unit started 0.2 s after the stop.

**Cost.** None. Any other reload of systemd on such a host still waits while the cluster is down.
