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
The last close starts the eviction. Every shortage asks the holders of each orphan, in adopted ledgers too, whether it is open. A holder answers after it has read the closes that its kernel has queued. Unless all are open, the shortage then waits for the references.

That wait used to end after 150 ms without progress, and a ledger with more than 128 orphans asked nobody. Now each orphan is asked about, and waited for until it is freed or found in use. A holder evicts a closed inode before it answers, so a working directory counts as in use.

From the code: a kernel without `FUSE_NOTIFY_PRUNE` cannot evict while the caller that is short of space holds the lock of the file's directory. After 1 s the inode counts as in use.

## Test
`LastCloseTest.*`, whose writes failed without the fix, and `SpaceTest.LastCloseStartsTheEvictionOfAnUnlinkedFile`. The original case gives 0 of 20. `SpaceTest.SpaceIsUsableAfterTheLastCloseOnASlowNode` was the expected failure before holders were asked. `UnlinkedFileTest.SpaceIsUsableAfterTheLastCloseOfOneOfManyOrphans` fails without the last change. `LastCloseTest` now tells the node of the close, as a kernel does, and still drops the reference 20 ms later.

## Cost
A shortage sends one broadcast for each orphan. Concurrent calls share them.

## Failed attempts and wrong guesses
The first fix waited at every shortage, and weakened `RepeatedShortageTest.OpenOrphansAreNotWaitedForEachTime` to concurrent calls. That test is back, unchanged.
Removing the 2 s interval satisfied the simulated tests, but the original case still gave 11 of 20. Timing it showed the 500 ms period.
The mounted test first used files of one block and needed only one prompt close. It passed without the fix.
With a single eviction, the test of many orphans failed in 2 of 142 runs. In the one that was logged, the inode had survived it; see below.
A file's eviction is now repeated for 1 s, which is still a timeout, and which each ENOSPC takes while an unlinked file has only an `O_PATH` descriptor. Of 256 runs, none failed and one needed a second eviction.

## Independent check
A tester found that the first fix made each ENOSPC take 154 ms (median), and added the question to the holders. It then took 3 ms. Of 54 writes directly after a close, with every choice of closing, unlinking and writing node among three, none failed. The original case gave 0 of 20. Nobody else has tested that second change.

Another tester repeated the original case after the last change: 0 of 20. Beside 2,000 open orphans, a repeated ENOSPC took 60 ms. The repeated eviction caused [140](140-pinned-inodes-delay-enospc.md).

## Why the inode survived

The node held it itself. A build that traced each request and eviction saw the inode survive in 3 of 400 runs of the test of many orphans.
In all three, the helper thread of [116](116-inotify-keeps-space.md) had it open by handle during the shortage's eviction.
A periodic eviction had begun while the file was open. It ended after the close, found the node closed but present, and took it for a watched one.

A periodic eviction now leaves out the nodes that are open at its start, since their RELEASE starts another. It also waits until the kernel has processed its
notifications before it looks for survivors. The traced build then saw no survivor in 800 runs.
`UnlinkedNodeEvictionTest.CloseDuringAnEvictionDoesNotMakeTheNodeHoldTheInode` failed 2 of 2 runs without that change, and passed 32 with it. The original cases of 93, 116 and 140 pass.

The shortage still repeats an eviction for 1 s. From the code, a watched inode needs that time for the helper thread, and a size update
or another process's path walk can hold an inode just after its close.
