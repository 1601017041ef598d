# 634: the block server's and a node's memory grow with the number of callers (open)

**Found by** an independent tester of the limits of scale.

**Symptom.** With 64 nodes that each wrote 32 files of 1 MiB at a time, the block server took 2.5 GiB, against a documented 2 GiB. With 1,000 threads that ran batches of 128 puts, a node took 895 MiB.

**Cause.** `ServerSession` limits the requests in progress to 64 MiB for each connection, and nothing limits their sum. The node's part was not traced. No fix was tried.

**Test.** `ServerMemoryTest.RequestsInProgressOfAllConnectionsFitIntoItsMemory` is an expected failure: the server passes 4 GiB of requests to a stalled disk.
The node's part has no test, because it needs that memory and 1,000 busy threads.
