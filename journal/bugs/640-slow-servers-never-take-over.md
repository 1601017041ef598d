# 640: lock servers that have handed over as slow replace no failed coordinator

**Found by** an independent tester, with a proxy on every link.

**Symptom.** Two of three servers were 15 ms from the nodes. When the third lost the block server, all calls stalled until that link returned. When it lost the nodes, they were fenced.

**Cause.** One flag meant both "exiting" and "slow", and it excluded a server from elections. It stayed set while any other server answered.

**Fix.** Only an exiting server never stands. Slowness is the last criterion of [the order of fitness](../fitness.md).
A slow coordinator no longer sets `has_resigned`, which the check of the high-water marks reads as an orderly shutdown.

**Test.** The three cases `SlowLinkTest.SlowServer*` each failed in 24 of 24 runs without the fix.

**Cost.** A slow coordinator serves its share of the shards.
