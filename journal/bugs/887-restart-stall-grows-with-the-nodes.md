# 887: the stall after a restart of the block server grows with the nodes (open)

**Found by** a developer, in the [run with 256 nodes](../scale.md#256-nodes).

**Symptom.** The block server was killed and restarted while each of 256 nodes ran a batch of 250 puts or removals. The slowest calls took 13.5 and 7.3 s. With 8 nodes they took at most 1.6 s. No answer was wrong.
Without a restart, the slowest calls of such loads took 1.6 to 6.5 s, so the figures include some queueing.

**Cause,** from the simulator; the real run's logs were not kept. One node replays all journals. It reads at least 2 MiB of each in `RecordReader::verify_end`, also of an idle node that has just verified its own.
That is over 512 MiB for 256 nodes, on one link and one thread.

**Repetition.** `NODE_COUNT=256 THREAD_COUNT=1 SAMPLE_COUNT=768000 CLUSTER_OPTIONS='--flush-latency 1ms' VOLUME_SIZE=16383G bench/growth DIRECTORY up fill=5120000 faults down`

**Test.** `LargeRestartStallTest.StallIsShortAt250Megabits` is an expected failure: with 64 idle nodes, a create takes 4.9 simulated seconds. The same case with 8 nodes passes.

**No fix was tried.** A node that has verified its journal could record its end, so that the replayer need not search beyond it.
