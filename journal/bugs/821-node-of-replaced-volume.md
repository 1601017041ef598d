# 821: a node left mounted across `mkfs --force` locked all others out

**Fixed. Found by** an independent tester.

The node never exited, and its heartbeats made the lock servers refuse the new volume. If its process restarted, it joined the new volume before it noticed.

**Cause.** Another volume id counted as a temporary error, and a restarted process did not compare the id at all before it joined.

**Fix.** The restart state has the id from the first contact. Another id is a permanent error in every process, before any join.

**Cost.** A node whose block server's name briefly resolves to another volume with the same key now exits.

**Test.** `ReloadConfigurationTest.NodeExitsIfItsVolumeIsReplaced` and `RestartedProcessDoesNotJoinAnotherVolume`.
