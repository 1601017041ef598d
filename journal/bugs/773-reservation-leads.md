# 773: two leads about the fence of a host

**Found by** a review of the journal's open points.

- **The holder is tested on the first path only: refuted** since [603](603-multipath-preempt-without-abort.md). The command tries every path, and `ReservationTest` reserves with each one down in turn.
- **A host reboots just after its fence: reproduced in another form.** If it rewrites the owner record before the successor reads that again, the successor refuses
  (`VolumeOwnershipTest.StandbyReplacesARestartedOwnerOnlyWithinTheFencedBootOfItsHost`). Otherwise the two are contenders, and the one that wrote the record last waited for the other's lease.
  With a fence command, only that lease separated them, and a tester lost data that way: [982](982-late-owner-record-skips-the-fence.md).
