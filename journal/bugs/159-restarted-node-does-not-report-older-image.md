# 159: a restarted node refused an older image, but the cluster accepted it

**Found by** an independent tester of the operator's tools.

**Symptom.** The servers were stopped, node 1's process was killed and replaced, and an older copy was served after `take-over`. Node 1 waited.
Node 0 mounted, lacked a confirmed message, and confirmed new ones, in 3 of 3 runs.

**Cause.** There were two. The new process connected to the lock servers only after it had verified its journal, which never succeeded.
It had also forgotten the last durable version of the view record, which a node reports in each heartbeat.

**Fix.** The supervisor's memory keeps that version with the volume's id, and the next process reports it. A process whose journal lacks
durable records connects to the lock servers without joining.

**Test.** Both `RestoredBackupTest.RestartedNodeMakesTheClusterRefuse...` cases failed without the fix: the lock server logged no refusal.
The tester's script passes, with a copy from a clean stop and with a snapshot of the same run.

**Cost.** 56 bytes of shared memory. Killing a node's serving process no longer makes it forget the later state; stop its supervisor.

**Failed attempts and wrong guesses.** The first attempt fixed only the first cause, and the script still failed. It relied on the coordinator's request to verify the journal.
By reading, a copy from a clean stop lists no node, so that phase ended before any node had connected, and the node's heartbeats carried no version.

**Checked by** a second independent tester, who found no regression. An older image and then the current one were served five times after a `grow`, with no, one or both
nodes restarted. A third node never mounted the older image, and all resumed on the current one. SIGTERM ends a refusing process at once.
A restart *during* the refusal interrupts it: see [170](170-waiting-node-admitted-to-older-image.md).
