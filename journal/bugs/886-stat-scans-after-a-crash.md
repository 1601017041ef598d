# 886: after a writer's crash, a stat of a very large directory stalls for more than 3 s (open)

**Found by** a developer, in the [run of 100 million files](../scale.md).

**Symptom.** Several nodes put files into a directory of 20 million entries, and the machine of one crashed. A `stat` of that directory on another node took 6.8 s, and 6.5 s after a restart of the block server.
Creates and deliveries, also on that node, took at most 0.04 s and 0.7 s. Without a fault, and after the crash of a lock server, the `stat` took at most 0.04 s. The image was on tmpfs.

**Cause.** The failure leaves a gap in the change summary of the shared period, and `recover_period` then reads every bucket: 0.24 s for each million entries here.
With the lease of 2 s, that passes the bound at about 4 million entries, and sooner if the array must read the buckets from its media. The scan was [timed](../directory-times.md#what-it-costs) only with 500,000.

**Repetition.** `bench/growth DIRECTORY up fill=100000000`. Then put more files into `hot` with `file_set` on four nodes, poll `stat` on a fifth, and kill `supervisor-1` and `node-1`.

**Test.** `LargeDirectoryStallTest.StatOfALargeDirectoryWaitsOnlyForAWritersRecovery` is an expected failure. The same case with a twentieth of the entries passes.

**No fix was built.** The node that replays the journal sees the buckets that the failed node changed since its last checkpoint, but not its earlier changes that it had not yet reported.
A node could write its part of the summary into its journal at each checkpoint. Starting a new period at the current time instead would let the mtime go back after a clock that was ahead.

Three more were rejected on paper:

| Option | Why not |
| --- | --- |
| After a node's failure, start a new period just above the server's sum | It never goes back, but it changes the mtime if the failed node had no unreported change, and the mtime must be stable. After a server's restart there is no sum |
| The same, only if a surviving node changes the directory during the `stat` | Exact, but the reply must say that the server's sum has survived, and a sole writer's crash or a restart of the block server still needs the scan |
| Scan only the current time slices | Removals and other names change any bucket |
