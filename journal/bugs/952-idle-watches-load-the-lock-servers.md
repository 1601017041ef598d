# 952: idle watches kept the lock servers busy

**Found by** an independent tester of the limits of scale.

**Symptom.** 16,384 idle watches took 60% of a CPU on each lock server.

**Cause.** Every node sent an empty batch for every watched directory every 10 s, to learn that its last watcher had gone. With 64 nodes, that is 105,000 broadcasts a second.

**Fix.** The interval is the time since the node first heard of the watch, and at least 10 s. An ended watch is thus forgotten within its own lifetime, or at the next change of the directory.

**Rejected on paper.** A fixed rate of probes for each node lets ended watches accumulate without bound if they end faster than that.

**Test.** `WatchTest.IdleWatchCausesEverFewerMessages` counted 54 batches in three minutes without the fix, and none with it. The original case was not repeated.

**Cost.** A task on each node stays for longer after a long watch. The first minute after 16,384 watches have started still has three rounds of probes.
