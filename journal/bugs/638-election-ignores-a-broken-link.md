# 638: a lock server that one node cannot reach wins the election

**Found by** an independent tester, with a proxy on every link.

**Symptom.** When the coordinator failed, a server that one node could not reach replaced it, although a third reached all. That node was fenced.

**Cause.** A candidate compared itself only with the coordinator, and only by a factor of two. The third server then needed the 14 polls of [637](637-one-cut-link-fences-a-node.md).

**Fix.** A candidate that knows a [fitter](../fitness.md) one waits 1/8 of a lease longer.

**Test.** `SlowLinkTest.CandidateThatHearsMoreNodesWins` failed in 12 of 24 runs without the fix.

**Cost.** If the fitter candidate fails together with the coordinator, the takeover can be 0.3 s later.
