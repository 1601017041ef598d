# 641: a lock server just within the peer timeout keeps its shards

**Found by** an independent tester, with a proxy on every link.

**Symptom.** A server 0.75 to 0.95 s from all nodes kept its shards for up to 17 s.

**Cause.** A node's report of slowness counted for 0.5 s, but it sends the next heartbeat only after the reply. The server's slow time fell between two reports almost as fast as it rose.

**Fix.** A report counts for the peer timeout and a heartbeat interval, which no gap on an open connection exceeds.

**Test.** `SlowLinkTest.ServerJustWithinThePeerTimeoutLosesItsShards` failed in 21 of 24 runs without the fix.

**Cost.** The last report of a node that has failed counts 0.7 s longer.
