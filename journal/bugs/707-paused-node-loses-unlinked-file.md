# 707: a paused node lost an open, unlinked file across a restart of all lock servers

**Fixed. Found by** a review of the remainder of [23](23-open-file-of-an-absent-node.md).

**Symptom.** A node had a file open that another had unlinked. If all lock servers restarted while the node was paused, the file was freed when its space was needed, or after 1,800 leases. The descriptor then gave ESTALE.

**Cause.** Only an existing connection tells a paused process from a dead machine, and a paused process opens no new one. The coordinator asked only the lock servers.

**Fix.** The block server counts each node slot's connections, fenced ones included, and has a command that returns the count. The coordinator asks twice a lease about each failed node that no lock server has a connection to.
An idle connection would not show a loss of power for a minute, so the block server sends a keepalive on a fenced one every 0.5 s, and closes it when its host stops acknowledging.

**Test.** `ShortageTest.KeepsTheOpenFileOfANodeThatIsPausedAcrossARestartOfAllLockServers` was the expected failure. `AbsentNodeTest.UnlinkedFileSurvivesAPauseAcrossARestartOfTheLockServer` runs it on real mounts.
`RestartedServersShortageTest` checks that the space returns after a kill or a loss of power. The two fixtures that need a freed inode now restart the block server too.

**Cost.** A timer for each connection of a node, and two small requests a lease for each node that has vanished, for 1,800 leases. A removed file's space now stays used in this case too, as on ext4.

**Limit.** If the block server has restarted during the pause as well, no process has a connection to the node, and a node accepts none. Every server then receives what it receives from a machine without power,
whose files must be freed, so the proof of 23 applies. Only a listening port on each node would tell the two apart, and only where each firewall permits it. It was not built.
