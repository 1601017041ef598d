# 7: a dead node process made Postfix bounce mail

## Found by

An independent tester of real programs.

## Symptom

Postfix bounced accepted mail with its default settings, and for mbox aliases with the documented filter too. An
unmounted mount point took writes.

## Cause

The kernel ends a FUSE connection with the last descriptor of its device, and every call then gives ENOTCONN.

## Fix

A supervisor keeps the device and forks a new node process; [the manual](../../docs/restarts.md) says what callers
see. The idea is from the [unreleased rewrite](../hot-path-rewrite/supervisor.md). Three things are simpler:

- Each change is durable before it returns, so no buffered write has to survive. A request needs only the number of its
  journal record, which the next process compares with the end of the replayed journal.
- The state is in tables in shared memory, which the node changes in place. There is no log for the supervisor to fold.
- File locks are lost and their holders killed, so the next process is an ordinary new member that waits for the lease.

`FUSE_NOTIFY_RESEND` is not used. A request that has been read stays with the device's open file, which the next process
inherits. A reply to its INTERRUPT tells whether it still waits.

The dead process's own threads can still have requests: the RENAME that only moves a dentry, and the SETATTR that only
updates a size. The next process fails those, or it would apply them to the volume.

## Test

`RestartTest.CallWaitsForTheRestartOfADeadDaemon` was the expected failure. The other tests of that suite need a
supervisor, so they could not run on the old code. In `CallsThatWaitForTheirRecordTakeEffectOnce`, 8 of the 9 calls had
committed at the kill, and in `CallsThatWaitForALockTakeEffectOnce` none. The suite passed 32 times on a loaded machine,
and once each on Linux 6.1 and 6.12. `MailTest.NoDeliveryFailsWhileNodeProcessesCrash` allows no deferral or duplicate.
The original case delivers to all five recipients.

Tests that kill a node to simulate a machine's crash now kill its supervisor, and those that pause one signal the child.

## Cost

One more process, 1.1 GiB of address space, and a copy of each request, up to 32 MiB in all. The cost in time was not
measured. SIGSTOP to the `tandemfs mount` process alone no longer pauses a node.

## Later fixes

| Symptom | Fix | `RestartTest`, each failing without its fix |
| --- | --- | --- |
| A partly read directory gave EIO | The node copies each pass into the shared memory, 16 MiB in all. A new scan could show both names of a rename. | `PartlyReadDirectoryContinuesItsPass` |
| With 64 mounts, 4,200 waiting calls overflowed one mount's table, and any later crash disconnected all | The mounts share each table's capacity | `OneOfManyMountsCanHaveMostOfTheRequests` |
| The supervisor gave up after five crashes in 30 s | The next process then fails the inherited requests, one of which may be the cause. The supervisor gives up only if five in a row never began to serve. | `CrashesOfProcessesThatHaveServedKeepTheMount` |

Handles of rename control files do not collide, by reading: each process starts them at a random 63-bit number.

## Tests without their mechanism

Each mechanism was disabled in a scratch build.

| Disabled | Test that failed |
| --- | --- |
| The restart | `CallWaitsForTheRestartOfADeadDaemon` |
| Recording a request's journal record | `CallsThatWaitForTheirRecordTakeEffectOnce` |
| Repeating inherited requests | `CallsThatWaitForALockTakeEffectOnce` |
| Killing inherited lock holders | `LockHoldersAreKilled` |
| The inherited journal tail | `SuccessorRefusesAnImageWithoutItsDurableRecords` |
| The unmount after a stop, and the exit code after an unmount | The two `BeforeTheSuccessorHasJoined` tests |
| The watchdog's dropping of pages | `MappingIsNotStaleIfTheNotifierDiesDuringAPause` |
| Watching inherited directories | None, so `IdleWorkingDirectoryFollowsAMoveDuringTheOutage` was added, which fails |
| Comparing a record with the journal's end; listing handles with lost stores | None. `ConnectionStateTest` was added, but not run in that build. |
| Recovering a request that was read but not recorded; failing a dead process's own requests | None. Both need a death within microseconds, and still have no test. |

## Still open

The first three are in `DaemonFailureTest`.

- A killed supervisor disconnects the mount. The child could serve on, but SIGKILL of `tandemfs mount` is the released way to end a node, and the
  next mount would be refused for its live id. Whichever processes hold the device can be killed together. No fix was written.
- An unmounted mount point takes writes. Root can create files in any directory that is neither immutable nor covered by a mount, and both also
  prevent the `rmdir` that follows an unmount in scripts. The deployment guide has the operator make it immutable.
- A pass that does not fit into the 16 MiB gives EIO until it is rewound.
- A table that has overflowed stays so, because the lost record cannot be rebuilt. That takes two million open files or 262,144 waiting calls.

## Failed attempts and wrong guesses

The first test of committed calls paused the block server. No call committed, because each lookup now waits for that
server too. A counter showed this, and the test now slows the flush instead.

## Independent check

A tester checked 19,304 racing name operations on three nodes during 187 faults: repeated kills of node processes,
alone or with faults of servers and links. All were linearizable, none gave EIO, and fsck passed. Open unlinked files,
lock waiters and preloaded renames survived a kill. The check found bugs 148 to 150. The changed old tests read as
strict as before.
