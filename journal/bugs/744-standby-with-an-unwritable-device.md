# 744: a standby whose device rejects writes fenced the owner

**Found by** an [independent check](../checks/operations.md) of the standby.

**Symptom.** The standby showed as `ready`. When the owner was silent, it fenced that host, and then could not serve. `take-over` did the same.

**Cause.** It only read until the takeover, and asked the kernel whether the device is read-only. An array can reject writes without that flag.

**Fix.** The volume has one block that any host may write. A standby writes it once a second, but only after the lock servers have confirmed the volume, so a copy stays unchanged.
Every takeover writes it again before the fence command. Under the owner's reservation the write meets a conflict, which proves nothing. A host therefore also writes it between its registration and its preempt,
and unregisters if that fails. Without that, it would hold a reservation whose key it cannot store, and neither host could take it.

**Rejected.** A sector of the reserved area: with 4 KiB sectors its write would rewrite the owner's sectors. Registering for each probe: that would admit the queued writes of a host that was fenced earlier.
So with a reservation, `ready` cannot reflect rejected writes before the first attempt.

**Test.** `StandbyTest.DeviceThatRejectsWritesFencesNobody` was the expected failure. `TakeOverOfADeviceThatRejectsWritesFencesNobody` is new. No test has an array that rejects only a registrant's writes.

**Cost.** One write a second. The block was the end of the recovery history, which loses 8 entries.
