# 77: the power fence turns off healthy machines

**Found by** an independent tester of the operator's tools.

**Symptom.** Nodes that unmounted after the lock servers had stopped were powered off at the next start. A fence command also outlived its killed coordinator, and ran after the machine had rejoined.

**Cause.** The coordinator knew former members only from the view record. The command had its own session, and nothing ended it with its parent.

**Fix.** A node records its unmount in its journal header, also if it cannot close the journal, and the coordinator reads
that after the fence. A watchdog leads the command's process group, and kills it when the server's socket closes.

The watchdog also enforces the timeout, which a paused coordinator did not. A lock server keeps each node's last heartbeat, so a
node that gave up its admission while the block server was down is spared.

A lock server sends these final heartbeats to each lock server that connects, so they survive a rolling restart. An old copy spares nobody: a heartbeat counts only for the admission whose join token it gives up.

**Remainder.** A node that stops while the block server is down is taken for a failed one if all lock servers are down at once before the block server returns.
A broken link can have the same effect, if the next coordinator did not hear the node, and had connected to the other servers before it stopped.
If no server is running, no fix exists: the node changes nothing outside its machine, so the cluster cannot tell it from a frozen one, which must be turned off.
A process that outlives the unmount until it has reported it would not help after SIGTERM or a reboot, and was not tried.

**Test.** `LateUnmountTest` and `PowerFenceTest.CommandDiesWithTheCoordinator` replace two expected failures, which both showed
the bug before the fix. Both original cases pass. `CommandTimesOutWhileItsCoordinatorIsPaused` was an expected failure too.
`SparesANodeThatStoppedWhileOnlyTheBlockServerWasDown` covers the last heartbeat, as does `NodeThatExitsWhileTheArrayIsDownIsNotPoweredOff`, which failed without it.
`FinalHeartbeatSurvivesARollingRestartOfTheLockServers` failed without the copies. On real processes, that case ran the command without them, and not with them.
Two `CopiedFinalHeartbeat` tests check that a failed node is still powered off.

**Cost.** One `/bin/sh`, `timeout` and `cat` for each run of the command. The copies need protocol version 8.

**Failed attempts and wrong guesses.** A closed journal is no evidence, because a replay closes it too.

## Independent check

A node unmounted before or after the lock servers stopped, mounted again and was paused, alone or with a kill of the block server
or of all lock servers. The command ran once in each of the six cases, and for no other node. A command under `timeout`
still outlived its coordinator: [bug 138](138-fence-command-escapes-watchdog.md). The two new tests are as strict as the old ones.

With all lock servers paused, a command under `timeout` ended at `power_fence_timeout`. The retry succeeded, and no child process remained.

**Independent check of the copies.** A node was paused or killed after a remount, a restart of its process, a rejoin, an unmount during a block server outage, or a refused second mount of its id.
The lock servers then kept running, restarted together, or restarted in turn with or without the block server down. In all 40 combinations the command ran for that node alone and was retried,
and another node's `flock` and append waited until it succeeded. A node that unmounted while the block server was down was spared after a rolling restart.
It was still powered off in two cases: if one of three lock servers had been paused during the unmount and all then restarted in turn (bug 213),
and, with no restart of a lock server, if a second mount of its id had been refused earlier (bug 214). The build before the copies did the same in both.

## Verdict

The remainder is a limit. It was first proposed as legal, but a power-off is no error that changes nothing.

Take two runs in which all servers are down: in one the node then unmounts and exits, in the other its machine freezes with its clock. Neither changes anything outside that machine, and no process
of it speaks afterwards, so the restarted servers see the same in both. They must turn the frozen machine off, so they turn off both.
If lock servers heard the node's last heartbeat and were all down together later, the same holds only because they keep it in memory. Storing it would spare that machine, and was not built.

`PowerFenceTest.NodeThatStoppedWhileAllServersWereDownIsTreatedAsAFrozenOne` replaces the expected failure. It has one node of each kind. The command runs for both, and their files are intact.

## Review

A stop while all servers are down stays a limit. A stop that a lock server has heard is **open** again, because that server now has a state directory for the final heartbeat.
The expected failure is `SpuriousPowerFenceTest.NodeThatStoppedBeforeTheLastLockServerIsNotPoweredOff`.

## Fix of the stop that a lock server has heard

A lock server with a power fence saves its final heartbeats in its state directory after each change, and loads them before it can become the coordinator. It also records a heartbeat with which a node
changes its state or joins again, because the server may stop before that connection closes. A planned stop waits for the save. An entry states only that a process has given up a join token,
which stays true, so an old, lost or corrupt file can cause a power-off but spares no frozen machine. The file has no volume in its name: a server that starts while the block server is down knows none.

**Limit.** A server that is killed between the heartbeat and the end of the write has in effect not heard it. Nor can a server that is still down tell the next coordinator.
Two clusters whose servers share a directory and an id overwrite each other's file.

**Test.** `SpuriousPowerFenceTest.NodeThatStoppedBeforeTheLastLockServerIsNotPoweredOff` was the expected failure. **Cost.** One synchronous file replacement, on another thread, for each change of a node's state.
