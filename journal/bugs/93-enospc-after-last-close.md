# 93: ENOSPC just after the last close of an unlinked file

## Found by
An independent tester of the core.

## Symptom
A node closed an unlinked file that filled the volume. 12 of 20 writes on another node then got ENOSPC.

## Cause
- The kernel forgets a remotely unlinked file only on request. For an open file, the request was repeated every 500 ms, and not at the close.
- A shortage waited for referenced orphans only once in 2 s.
- An adopted ledger released its space only when the adoption began.

## Fix
The last close starts the eviction. Every shortage waits for referenced orphans, in adopted ledgers too.

The wait still ends after 150 ms without progress, because the kernel reports a close only after the call has returned. A node that takes longer to drop its reference can still cause an early ENOSPC.

## Test
`LastCloseTest.*`, whose writes failed without the fix, and `SpaceTest.LastCloseStartsTheEvictionOfAnUnlinkedFile`. The original case gives 0 of 20. `RepeatedShortageTest.OpenOrphansAreNotWaitedForEachTime` tested the deleted interval. Its replacement keeps the limit of 3 s for 200 calls, which are now concurrent.

## Cost
While open, unlinked files exist, a call takes up to 0.3 s to get ENOSPC. Concurrent calls share that time.

## Failed attempts and wrong guesses
Removing the 2 s interval satisfied the simulated tests, but the original case still gave 11 of 20. Timing it showed the 500 ms period.
The mounted test first used files of one block and needed only one prompt close. It passed without the fix.
