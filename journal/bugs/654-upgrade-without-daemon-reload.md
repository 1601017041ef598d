# 654: A package upgrade ran no `daemon-reload`

**Found by** an independent tester. The restarted servers kept the previous package's units.

**Cause.** `dh_installsystemd` adds the reload only for a package that starts its units. The test ran it itself.

**Fix.** The package's `postinst` runs it.

**Tests.** `tests/packaging/run` upgrades with a `systemctl` that records its calls. `run-in-vm` upgrades by `dpkg` alone.
