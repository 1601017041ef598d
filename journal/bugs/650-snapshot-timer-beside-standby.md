# 650: The daily snapshot never ran beside a standby

**Found by** an independent tester, under systemd.

**Cause.** The service had `Requisite=` on the block server's unit, with which the standby's unit conflicts. A failed requisite marks no unit as failed.

**Fix.** The service only starts after either unit. Without a block server its command fails, and so does the service.

**Test.** `tests/packaging/run-in-vm` starts the service beside a standby.
