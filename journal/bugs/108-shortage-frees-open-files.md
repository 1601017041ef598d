# 108: a shortage of space frees open files during a rejoin

## Found by
An independent tester of the fixes for space.

## Symptom
One node had 2,000 files open that another had unlinked. A caller got ENOSPC in a loop, and the block server was restarted cleanly three times. 1,911 of the files became unreadable in one run, 464 in another, and all on f7b7a14. Without that caller, none did.

## Cause
A shortage ends the grace period of [62](62-reloaded-orphans-freed-early.md) at once, even while healthy nodes are restoring their references.

## Fix
Nothing ends the grace period early, neither a shortage nor a full orphan table. A ledger with an orphan that no member has open reports that it has kept space. The node that is short of space then releases the space lock, which a joining node needs, and tries again.

## Test
`UnlinkedFileTest.SurvivesAShortageBeforeItsNodeRejoins` fails without the fix. `ShortageTest.Keeps*` add a partition, an adopted ledger and a block server restart. The simulator's model no longer accepts ESTALE because of a small volume or a full table, and 4,900 new seeds pass. The original case lost no file in three restarts.

## Cost
After a node's death, a call that needs the space or the table entry of such an orphan waits for up to 6 leases.

## Failed attempts and wrong guesses
None.

**Independent check.** The original case lost none of 2,000 files in three restarts. In four loads with 2,400 open, unlinked files and about 20 faults each (restarts and pauses of servers, cut links, crashes of another node), every read was correct.
