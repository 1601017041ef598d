# A node behind a firewall that sends TCP resets counted as ended

## Found by

An independent tester of restarts, together with bug 810.

## Symptom

A rule `reject with tcp reset` cut a node off. Its file locks were released after about 4 s instead of 30 s, and their
holders were killed at the rejoin. Exclusion held.

## Cause

The servers saw a reset, and no new connection for a lease. The host of a killed process sends the same reset if the
process had unread data.

## Options

| Option | Verdict |
| --- | --- |
| Only a FIN of the heartbeats' connection is an exit | Not built. A waiter would wait 30 s after each kill that left a view or a reply unread, as that of a paused node does |
| The server connects to the node's host after a reset | Not built. The same firewall refuses that, as a host without a listener does |
| A second connection, on which the node receives nothing | Chosen |

## Fix

A node keeps an *exit connection* to each lock server. It has no unread data, so the end of the process always closes it with
a FIN, and nothing else counts as an exit. The node closes it only after it has opened another, so the final heartbeat
of bug 810 is gone. The exit of a process that was refused the same id does not count. The grace period for open, unlinked files uses the same test.

A proxy that closes its connections with a FIN still looks like an exit.

## Test

`FileLockSurvivalTest.NodeWhoseConnectionsAreResetKeepsItsLock` was the expected failure. The simulator now resets a connection
that is closed with unread data, so `ExitDuringAPauseReleasesTheLock` covers the first option's defect. The tester's script with
nftables passes.

## Cost

One idle connection for each node and lock server, and one more message type in lock protocol 11. A node that is killed
within the handshake of that connection counts as silent. The new connections shifted every seed, which exposed [912](912-starved-server-stays-by-luck.md).
