# A kill of the block server loses the returned calls of a paused node

## Found by

An independent tester of recorded histories.

## Symptom

The block server was killed while a node was paused or cut off. Directories whose `mkdir` had
returned were gone, and the node exited.

## Cause

A call returned once the block server had its journal record in memory. After a restart, only the
node could write that record again, and the coordinator waited just one lease for it. Both checkers
excused the loss and the exit.

## Fix

Every transaction of a caller waits until its record is durable. Until then, local callers that read
its pages or its names wait too; other nodes already did. The locks are released before that wait,
so concurrent calls share a record. After a fence, the replayed journal tells whether the record
took effect: the call then returns its result, or runs again. There is no switch.

Deleted: receipts and volatile journal writes, the rewriting of records after a restart, buffered
writes and their repetition, write-behind with its relocation of overwrites, and the lazy return of
locks. The coordinator's restoration ticket remains, because it also verifies and trims each
journal. The format and the protocols are unchanged.

The same mistake elsewhere: a call that failed while it waited for space, as with ENOSPC, did not
wait for the undurable change that it had read. It now does. That was found by reading, and has no
test of its own.

The simulator's checker now checks plain linearizability, with no rollback and no EIO. The history
checker excuses only stores to mappings and lost file locks.

## Test

`ReturnedCallTest.EachKindOfChangeSurvivesAPowerLossWhileItsNodeIsIsolated` loses its first create
without the fix, and `NoLocalCallerSeesAWriteBeforeItIsDurable` fails too.
`InterruptedCallsTakeEffectExactlyOnce` moves a fault through three concurrent calls in steps of 10
µs; it passes with and without the fix. `ListedDirectoryTest.ConcurrentChangesShareOneDurableWrite`
shows 50 calls in one journal write. `CompatibilityTest` opens crashed volumes of 618acc0 and
f7b7a14.

The tester's script lost nothing in 9 attempts, and no node exited. With the strict checker, 4,000
new simulator seeds (from 900000) and 300 contended ones (from 910000) passed.
All 17 planted bugs are detected, each within 100 seeds.

## Cost

One writer with `dd conv=fsync`, on one node with a 1 ms flush. Medians of 3, on a machine with a
load average above 50, which slows the former code most:

| Write size | f7b7a14 | With the fix |
| --- | --- | --- |
| 4 KiB | 70 MB/s | 2.7 MB/s |
| 1 MiB | 152 MB/s | 98 MB/s |

Each 256 KiB of new data takes two flushes in sequence, and overwrites are written twice. The kernel
serializes the changes of one directory on one mount, so those take a flush each. In the simulator,
eight nodes with a 2 ms round trip deliver 968 messages a second, where the test required over
1,050; its limit is now 930, which is the old one with one more flush for each delivery.

## Failed attempts and wrong guesses

Two new tests on real mounts hung. Their own child process, which was to restart the block server,
closed an inherited descriptor of the paused node at its `exec`. That child now starts before the
pause.

**Independent check.** For a new tester, three model-checked loads with 174 faults, power loss included, and a history of 122,809 calls with 73 faults passed. None of 110 observed changes appeared before one flush time. Five volumes from crashes of f7b7a14 opened whole. This also covers bugs 2 to 4, 46 to 48 and 72.
