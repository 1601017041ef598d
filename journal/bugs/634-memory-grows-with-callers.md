# 634: the block server's and a node's memory grew with the number of callers

**Found by** an independent tester of the limits of scale.

**Symptom.** With 64 nodes that each wrote 32 files of 1 MiB at a time, the block server took 2.5 GiB, against a documented 2 GiB. With 1,000 threads that ran batches of 128 puts, a node took 895 MiB.

**Cause.** The server limited each connection to 64 MiB of requests and 65 MiB of unsent replies, and nothing limited their sum. The node started every operation of every batch, at about 7 kB each.

**Fix.** Each process has one `SharedBudget`. A consumer may hold as much as remains free, and one that holds nothing is never refused. A waiter thus depends only on its own work: no thread wakes another, and a paused node or a stuck caller cannot stop the others.

- The server takes the budget before it reads a payload or starts a read, and keeps a read's part until the reply has left. A ping can be behind an unread write in the same stream, so the server sends keepalives meanwhile.
- The node runs the prefix of a batch that its share allows, and answers "repeat" for the rest, which the library already did after a restart. The excess waits in the caller's memory.

| Rejected on paper | Reason |
| --- | --- |
| One FIFO queue for the budget | A few paused clients would hold all of it, and stop every journal write |
| Credits that the server grants to each client | No ping would ever wait, but idle connections must return credit, and both sides need a new protocol version |
| Operations that wait inside the node | Each needs a restart record of 750 bytes until the reply: 96 MB for 1,000 batches |

**Tests.** `ServerMemoryTest` has five cases. Without the limit the server accepted 4 GiB of requests, and 768 MiB for paused clients. Without keepalives the waiting clients timed out.
`LibraryTest.NodeBoundsTheOperationsInProgressOfAllCallers` counted 10,240 operations without the limit.

| Four cores of a busy machine, one run each | Before | After |
| --- | --- | --- |
| 1,000 threads of batches: the node's peak | 729 MiB | 174 MiB |
| Its puts in 20 s | 165,000 | 313,000 |

The original case of the block server did not repeat on those four cores: it took about 290 MiB before and after. In a one-off run over loopback, 16 clients each sent 48 MiB of writes and then 64 MiB of reads
to the threaded server, which held each durable reply for 2.5 s. They waited for buffers 472 times, none reached its timeout of 1 s, and all data was right.

**Cost.** A connection within 512 KiB touches no shared state. Beyond its share, a node's own pings wait behind its requests, and with them its path walks in the clock mode `stoppable`.
The server's sum is 256 MiB plus 512 KiB or one request for each connection, so it still grows by about 1 MiB for each connection that writes large files.
