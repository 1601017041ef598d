# 491: a corrupt chunk header stopped every recovery that had a page of the chunk

**Narrowed.** The rest is a [limit](../../docs/posix.md#faults). One header of a shared directory's chunk stopped the recovery of every node that had written that directory.

**Cause.** Replay required the header for each page in a journal. It needs the header only to tell whether a unit has been [reused](../block-conversion.md#the-argument).

| The page on the disk | One node has failed | After a loss of writes |
| --- | --- | --- |
| Valid, and at least the journal's version | Nothing to write | The same, unless it is an inode with journaled data |
| Valid and older | The image never went home, so the unit was never freed. It is written | Stops: the home write may be lost, and a later user's write to another sector of the block kept |
| Invalid | Stops: it is a new page, or file data | Stops |

**Rejected.** The region's summary has the chunk's default kind, but not whether a block has been converted. Skipping the undecided pages would undo returned calls, and writing them could destroy a file.

**Tests.** `ReplayTest.NeedsNoChunkHeaderForPagesThatAreAtHome`, `OnlyLiveReplayReplacesAnOlderPageBehindACorruptChunkHeader` and `FullReplayDropsNoDataOfAnInodeBehindACorruptChunkHeader`.
