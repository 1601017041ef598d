# 707: a paused node loses an open, unlinked file across a restart of all lock servers (open)

**Found by** a review of the remainder of [23](23-open-file-of-an-absent-node.md).

**Symptom.** A node has a file open that another has unlinked. If all lock servers restart while the node is paused, the file is freed when its space is needed, or after 1,800 leases. The descriptor then gives ESTALE.

**Cause.** Only an existing connection tells a paused process from a dead machine, and a paused process opens no new one. The block server's connection, or a port on each node, could serve. Neither was built.

**Test.** `ShortageTest.KeepsTheOpenFileOfANodeThatIsPausedAcrossARestartOfAllLockServers` is an expected failure.

Without one of them no fix exists: the new lock servers receive nothing in either case, and a dead machine's files must be freed when a call needs their space. The block server would have to keep a fenced node's
connection, probe it, and report it in a new extension of its protocol. A port would have to be opened in each node's firewall, and its address kept across the restart of all lock servers.
