# 648: One failed path kept a host from reserving the disk

**Found by** an independent tester, in an emulated guest with two paths for each host.

**Symptom.** With one path down, a `ready` standby could not take over, and a restart removed the owner's working registration. A path that joined later stayed unregistered across restarts.

**Cause.** Device-mapper registers all paths or none.

**Fix.** That of [603](603-multipath-preempt-without-abort.md): each path is registered by itself, at every start, and one is enough.

**Test.** `ReservationTest` reserves with each path down in turn, and takes over with one down.

**Remaining.** While the server runs, multipathd must register a new path, from `reservation_key`. Without that setting the server exits at its first write on the path, and its restart registers it. A guest run confirmed that, and the call that waited then completed. The server cannot safely register the path itself: a preempt between its test of the reservation and that registration would give a fenced host its writes back.
