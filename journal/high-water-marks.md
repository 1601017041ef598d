# High-water marks and incarnations

## Problem

An image that had been replaced by an older copy was served without a word, unless the block server's own host had served a later
state or a node that knew one was connected (bugs [11](bugs/11-older-image-and-ownership.md) and
[170](bugs/170-waiting-node-admitted-to-older-image.md)). Confirmed mail vanished. `take-over` meant both "the old host is dead" and
"accept this older image", so every failover also disabled the check. Bug 11 concluded that no fix was possible, because all bytes
that the processes can read are as they were. That was true only because lock servers stored nothing.

## Design

Each lock server saves the latest durable version of the view record, with the volume's incarnation. `membership/mark_quorum.h`
has the invariants. The block server cannot change images without a new boot id, so the check runs once for each boot, and one
surviving lock server still suffices in between.

| Question | Choice | Rejected |
| --- | --- | --- |
| When is the image checked? | Before the first write of the view record in a boot | Before the first admission only. The record remembers three earlier boots, so a refused image would have been accepted after three restarts of the block server |
| Who is in the majority? | The voters: servers that have saved a mark | All addresses. The manual recommends spare ones, and 2 live servers of 4 addresses would never start |
| Where is the set of voters? | In the view, on the image | In the marks as well, as a union. Not needed: a mark with a later set is also later than the image, and refuses it. A union also brings retired servers back |
| How does a voter leave? | The setting `retired_lock_servers` | A command: it needs a coordinator exactly when there is none, and a rollback would undo it. Leaving at each SIGTERM: after an orderly shutdown the last server would be the only voter, and its loss would stop the cluster. Leaving after a timeout: two minorities could each shrink to themselves |
| How is an old disk recognized? | The view lists who has saved a mark of its boot. A listed server with an earlier mark has lost a write | By the mark's age alone. A server that was only down has an old mark too, and must count, or one failure before and one after a restart would stop the cluster |
| Who makes a version durable? | The coordinator flushes, and sends the version to the other servers | Each server reads the record and flushes. A flush covers only completed writes, and a read can see one in progress, so a power loss could have refused the current image |
| How often? | At each new view, and every 500 ms whatever the lease | Every tenth write, as before: that is 1 s with the default lease, but 30 s with a lease of a minute |
| What orders incarnations? | The wall clock of `restore`, and `--after` if it is behind. The refusal prints the value | A counter in the image gives the same number when one backup is restored twice. A random id cannot tell a new restore from an earlier one that returns |
| Where is the incarnation? | In sector 2, alone | In the superblock. That changes the layout of its copies, and a restore would need a write for each slot instead of one atomic write |
| A torn view record | Its first sector has the version and the voters, and is used if it holds the cluster's settings | Skipping the check: a power loss tears the record often, and a copy from then would have been accepted |

The view record's block was full. The two masks took the unused upper halves of two flags, so a record of an earlier release
reads as one without voters, and such a cluster starts with any one lock server.

The first write of a boot waits half a lease for all voters before a majority suffices. Without that, two servers that had been down
for a long time could accept an image a few milliseconds before the sole survivor of the last boot reported.

## Costs

- A restart of the block server needs a majority of the voters, and takes half a lease longer while one of them is down.
- The block server syncs the image and writes its state directory twice a second.
- Two flushes of the array a second instead of one, and one synchronous 32-byte write for each on every lock server, on a thread of
  its own. The file is overwritten in place, because a local cluster must restart on a full filesystem.

## What stays undetectable

The first version accepted an older image whenever "none of the lock servers that last ran is up". Listing what each process can read
showed four cases in which one of them did have the evidence, or could have had it: [bug 280](bugs/280-older-image-without-a-witness.md).

Let a copy be made at time *t*, and be served later with no node mounted. Call a store *frozen* if its content is what a power loss within a
second of *t* would have left. The stores are the image, the block server's state directory, and that of each lock server that answers.

**If one store is not frozen and not lost, the copy is refused.** The block server's host and each running lock server save a version twice a
second, only after it is durable on the image, and compare it at the next start.

**If all are, no process can tell.** Take the history in which all machines lose power at *t*, the lock servers that do not answer are destroyed,
and the block server fails over. The image is then the current one, and the cluster must start, because a majority and a failover
are promised to suffice. The processes read the same bytes in both histories, apart from the clock, which shows only the length of the outage. So they start in both.

A lock server's store is frozen if the server stopped at *t* while a minority went on, or if its disk was rolled back too. Each way to
exclude the first gives up a promise:

| Rule | Cost |
| --- | --- |
| A minority of the lock servers grants no lease | One lock server no longer suffices while the block server runs |
| A start needs every voter that the image lists as running | One machine that does not survive a power loss stops the cluster until an operator retires it |

A copy whose view record has lost its first sector has no version to compare. It reads like the current image with that damage, which
must start, so only the block server's host refuses it. `LateServerWithTheOnlyLaterMarkFencesTheNodes` and `AllVotersWithEmptyDisksStart` show the limit.

## Tests

`tests/unit/membership/high_water_mark_test.cc` runs 100 seeds of 3 to 5 simulated lock servers, each with three rounds of a
rollback, an empty or old disk, and random subsets of the servers. It finds both planted bugs: counting a server that has lost its
mark, and admitting before a majority has saved. `tests/cluster/high_water_mark_test.cc` uses real processes.

## Wrong guesses

- The extra views at a server's start made `Handover.EachLockServerRestartsWithoutATimeout` fail. The test was right: a server that was
  stopped within 50 ms of its start had not yet been contacted by the others, and exited without a handover. It now waits 100 ms.
- Marks first advanced from the election on. A lock server that had lost its state could then mark an older image in the moment
  before a mounted node refused it, and afterwards refuse the current image. They now wait for the end of the full replay.
- `take-over` set `has_stale_leases` so that a node with a later state had one lease to connect. The marks make that wait useless, and it
  is gone.

## Checked on 8ce94b6

With its binary, `HighWaterMarkTest.OlderImageIsRefusedUntilTheCurrentOneReturns` and `OlderImageIsRefusedAfterACrashOfAllProcesses` fail: `cluster up`
serves the older image. A local cluster of that release, stopped or killed, starts with this one, and all three lock servers become voters.
