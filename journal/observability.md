# Status and metrics

## Metrics

**The library serves, and the process counts.** The histograms of prometheus-cpp would make every
layer, and the simulator, depend on it. `LatencyHistogram` is instead an array of atomic counters with
bounds that double, and one `Collectable` converts those and the existing counters at a scrape. On a
loaded machine a sample took 14 ns of CPU time, and 82 ns with its two clock readings and coroutine
frame. No sample wakes a thread. `promtool check metrics` 2.42 accepts the output of all three roles.
It is not in CI, because its Debian package starts a Prometheus server.

**The HTTP server is never stopped.** Its destructor waits for a poll of 2 s, which every process
added to its exit: each cluster test took 6 s instead of 0.6.

**Ports are a base plus the role and the id.** Free ports alone would need service discovery, and one
fixed port allows one process for each machine. A taken default port is not an error, because two
clusters on one machine worked before there were metrics.

## Status

**Recoveries are on the volume.** In the coordinator's memory they would vanish in the failures that
an operator most wants to understand, and copying them between lock servers would not survive a full
stop. They take 96 spare sectors of the header, with plain writes that no recovery waits for.

**Paths are found by the command.** Lock servers know only page addresses, and carrying names in lock
requests would cost every delivery. A directory page names its inode, and that its parent, so the
command reads upwards without locks and scans each parent once. It took 30 ms for a small tree.

**Contention counts halve every 30 s.** Totals since the start would hide a directory that has just
become hot behind one that was hot last week.
