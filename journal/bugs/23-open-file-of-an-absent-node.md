# 23: an absent node loses its open, unlinked files

**Found by** an independent tester of recorded histories.

**Symptom.** Such a file gave ESTALE after a pause of 14 s, or of 4 s if another node unmounted.

**Cause.** The reference exists only in the lock service, so a grace period decides.

**Fix.** The unmount case is fixed with [62](62-reloaded-orphans-freed-early.md). A lock server now keeps a silent node's
membership connection while its host acknowledges, as it does for a paused process. Until 5 leases after the node's host has closed
that connection, or for 1,800 leases if it has timed out or never existed, each ledger keeps its earliest 32,768 orphans, and frees them only when a call is short of space.

That first made `statfs` count the kept files as used, so an emptied volume could look full for an hour. A ledger now reads the block count of each kept orphan that no member
references. Heartbeats carry each node's sum to the coordinator, whose replies carry the total, and `statfs` adds it to the free space. It decides nothing else.

**Test.** `UnlinkedFileTest.StaysReadableAfterALongPause` fails without the fix. Three cases of `ShortageTest` cover a pause of 5 minutes,
a shortage and the paused node's death. The original case passes.

`DisconnectedNodeTest` was the expected failure for a node without a connection. Four more cases of `ShortageTest` cover an isolated node and a host without power.
The two for the isolated node failed without the fix, and so did the two `Statistics` cases without theirs.
On real processes, with one node paused, 32,000 files of 16 KiB were written and removed. `statfs` then showed 17 MiB less than on the new volume, and 517 MiB less without the fix.
The removing node's peak memory was 89 MiB instead of 70.

**Cost.** While a node is paused, and for an hour after a machine has vanished, kept files are not discarded from a sparse image, and `tandemfs status` counts them as used.
`statfs` counts their inodes as free, but not those 512 bytes each. Each new view costs a lock query and a read for each kept file. Protocol version 7.

**Remainder.** The file is freed after 5 leases if a call needs its space, and after 1,800 leases without a connection. No complete fix exists: a node that is cut off
and one that has lost power send the same messages, none, and the space of the second must return.
From the code, a firewall that resets the connection, or a partition that still passes the node's close, looks like an exit and leaves 5 leases.

**Failed attempts and wrong guesses.** Keeping all orphans until any failed node returns was rejected: one dead machine would make `statfs`
show a volume that fills up. At first a torn view record started the hour for slots that never had a node, and `RandomFaults` failed.

**Independent check.** A node was paused for about 25 s with 200 files open. Two others unlinked them, and one of those unmounted. All stayed readable, and all space returned after the close.
In a second check, a node was killed with all lock servers. Two others filled and emptied the volume six times, and each time got at least 166 of its 172 MiB.
`statfs` showed less than 1 MiB free, also for the emptied volume, until the node was mounted again.

A third check covered the count in `statfs`. With one node paused, about 180 MiB in 1,000 files and directories were removed. Nine of ten rounds then added a fault or a restart of a node or of servers.
Ten seconds later, `write` or `fallocate` got the reported free space to within 1 MiB each time. Files that a member had open counted as used, and stayed intact.
For up to about 5 s after a further fault, `statfs` showed up to 207 MiB too little free space. One sample, just after a rejoin, showed at least 22 MiB too much.
The emptied volume showed 4 MiB less than the new one after each round, which was not explained. `fsck` found the image of the last two rounds clean.

## Verdict

The remainder is a limit. Take two runs in which a node has an unlinked file open and then sends nothing: in one it is cut off, in the other it has lost power.
The other processes receive the same messages in both, so they act alike. In the second run the file's space must return at some time, or every dead machine would shrink the volume for good.
At that time the first run loses the file. Only the delay is a choice.

That proof does not cover a paused process, whose kernel still acknowledges, and which loses the file earlier if the volume is full. Its references end with its fence,
so the alternative is to keep every file that anybody unlinks, and to fail all writers for as long as one process is stopped. ext4 keeps the one file, so this is a choice and no equivalence.
References that outlive a fence could narrow it, but not across a crash of their lock server, and were not built. What the holder gets is an error that changes nothing.

`AbsentNodeTest.UnlinkedFileWhoseSpaceWasNeededGivesEstaleAndChangesNothing` replaces the expected failure. Another file fills the volume, so it takes the freed blocks.
`read`, `write` and `ftruncate` then give ESTALE, and the other file is intact.

## Review

The proof holds for a node that is cut off, which stays a limit. The paused node is **open** again: the lock server can tell it from a dead one, ext4 keeps the file,
and the kernel decides nothing. The ESTALE itself changes nothing, but it reports data that is already gone. The expected failure is `AbsentNodeTest.UnlinkedFileSurvivesALongPauseOnAFullVolume`.

## Fix of the paused node

**Fix.** The view has a third reason to keep orphans, `kConnectedNode`: a node is away beyond the grace period, and its host still acknowledges the coordinator's connection.
No shortage and no limit of 32,768 then frees an orphan. The call gets ENOSPC, as on ext4, and `statfs` counts the file as used. If the connection times out, the node is overdue
as before. If its host closes it, a new grace period starts, in which a shortage waits, because a supervisor may start a process that restores the references.

Keeping every orphan would let one stopped process fill the volume with delivered mail. Each inode therefore records a hash of the view's node table at its creation, in its last reserved field.
Generations only rise, so an equal hash proves that no node has been admitted or expelled since, and that the absent node has never seen the inode. Such a file is freed at once.

**Options.**

| Option | Result |
| --- | --- |
| Keep all orphans while a node is connected | Rejected. Space and memory grow with the deliveries during the pause |
| Lock servers keep the references of an expelled node | Exact, but not built. The set is lost when a shard moves, and must be merged over interrupted rejoins |
| Compare the birth time with the time of the fence | Rejected. It depends on clocks |
| The hash of the node table | Chosen. It needs no message, and survives every server's restart |

**Cost.** While a node is paused, removing a file that is older than the latest admission or expulsion of any node frees no space. Each such file takes an entry of the orphan table,
and `unlink` gives ENOSPC once a node's table is full, at about 240,000. Each orphan's inode is read once for each view. Killing the paused process ends all that.
A machine that loses power during its pause holds the space until the next view is not acknowledged, or TCP keepalive ends the connection: 150 s with Linux's default of 9 probes.

**Limit.** A paused node to which the coordinator has no connection, because that server has restarted during the pause, was treated as cut off. The next section narrows that.

**Test.** `AbsentNodeTest.UnlinkedFileSurvivesALongPauseOnAFullVolume` was the expected failure. `ShortageTest.KeepsTheOpenFileOfANodeThatStaysPaused` replaces a test that required the loss.
Three more cases cover younger files, a kill and a cut link during the pause. The test of the ESTALE now restarts the lock server, and that of `statfs` cuts the paused node off.
`ReusedInodeNumberTest` needs the inode of a paused node to be freed and failed after this fix, so its set-up now also replaces the lock server during the pause.

## Fix of the restarted coordinator

The limit above was too wide. A node has a connection to every lock server, so one that has not restarted can tell the paused node from a dead one.
After a rolling restart of two of three servers, the coordinator had no connection, and a shortage freed the file.

**Fix.** A lock server's heartbeat lists the nodes that are connected to it, and the coordinator counts the lists of all responsive servers.
A list does not say why a connection has ended, so the end of `kConnectedNode` now always starts a grace period.
`ThreeServerShortageTest.KeepsTheOpenFileOfAPausedNodeWhileAnyLockServerIsConnected` fails without the fix.

**Limit.** Every lock server that the coordinator hears has restarted during the pause. A paused process opens no connection, and a node accepts none, so these servers receive the same messages
as from a machine without power: none. The proof of the verdict then applies. `AbsentNodeTest.UnlinkedFileWhoseSpaceWasNeededGivesEstaleAndChangesNothing` shows the result with one server: ESTALE, and no other file's data.
Two further sources were not built. The block server may still have the node's fenced connection, but it restarts too, and a node could listen for probes, which adds a port and a firewall rule to every node.
