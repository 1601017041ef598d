# 887: the stall after a restart of the block server grew with the nodes

**Found by** a developer, in the [run with 256 nodes](../scale.md#256-nodes).

**Symptom.** The block server was killed and restarted while each of 256 nodes ran a batch of 250 puts or removals. The slowest calls took 13.5 and 7.3 s. With 8 nodes they took at most 1.6 s. No answer was wrong.
Without a restart, the slowest calls of such loads took 1.6 to 6.5 s, so the figures include some queueing.

**Cause,** from the simulator; the real run's logs were not kept. `RecordReader::verify_end` searches 2 MiB beyond a journal's last record, to tell damage from the end. Each node did that for its own journal,
and the one replayer did it again for all. That is twice 512 MiB for 256 nodes, through the block server's link.

**Fix.** A node knows its last durable record, so it needs no search once it has read that record. It stores the end in its journal's header, and the replayer reads nothing beyond it.
An earlier release ignores that field, and searches as before.

**Tests.** `LargeRestartStallTest.StallIsShortAt250Megabits`, which took 4.9 simulated seconds with 64 idle nodes, and `StallIsShortWithABlockServerAt250Megabits`.

**A report that did not repeat.** A restart beside one broken link of a lock server was said to stall all nodes for 3.5 s. `BrokenLinkRestartTest` has all 18 such links, and stays within 3 s with and without this fix.

**Cost.** None. The journals of dead nodes are searched as before, and one node still replays every record that is not at home.

**Not repeated.** The real run: `NODE_COUNT=256 THREAD_COUNT=1 SAMPLE_COUNT=768000 CLUSTER_OPTIONS='--flush-latency 1ms' VOLUME_SIZE=16383G bench/growth DIRECTORY up fill=5120000 faults down`
