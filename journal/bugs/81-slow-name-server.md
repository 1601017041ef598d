# 81: one dead name server turned any restart into a hang

**Found by** an independent tester of the operator's tools.

**Symptom.** The first of two name servers was down, so each lookup took 5 s. A block server restart or a node's crash then
hung all callers for as long as that lasted, 60 s in the test. One unused `lock_servers` entry with a slow name sufficed.

**Cause.** Each connection attempt looked the name up within its own timeout of at most a lease, and discarded a late result. One thread served all names.

**Fix.** Each name has one lookup at a time, on its own thread, and its result outlives the attempt. An attempt waits 20 ms for a fresh result and then uses the previous one.

The same mistake was part of bug 38: an attempt that timed out on a silent first address left no trace, so the second
address was never tried. The next attempt now starts after the address that failed last.

**Test.** Three cases of `HostNameTest` failed before. In the tester's script, a delivery now waits 0.3 s across a restart and 2.0 s across a crash. The script for the silent address passes.

**Cost.** A thread for each host name. With a slow name server, the first attempt after a change of address goes to the old one.
A short-lived command such as `status` has no previous result, and still times out.

**Independent check.** For a new tester, a dead name server and a slow change of address passed, as did zero-padded numbers (76) and an unaligned `grow` (87).
