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
| Passes beyond 16 MiB gave EIO | They are copied to an unlinked file that the supervisor holds. That doubles the use of `/tmp` by a large listing. | `PassesBeyondTheMemoryLimitContinue` |
| SIGHUP or SIGUSR2 killed the supervisor | Both processes ignore them, and SIGXFSZ. A closed terminal no longer ends a node. | `HangupAndUnusedSignalsKeepTheMount` |
| An idle node's supervisor was the larger process (19.9 and 19.5 MB), so the OOM killer would have chosen it | The node process raises its `oom_score_adj` by 1, which needs no privilege | `OomKillerPrefersTheNodeProcessToItsSupervisor`, which compares only that setting |
| An unmounted mount point took writes | The systemd unit, and the helper for a line of fstab, make an empty one immutable. `rmdir` then needs `chattr -i`. | `MountHelperTest.UnmountedDirectoryOfAnFstabEntryAcceptsNoFile` |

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

## The remainders

| Case | Verdict | Test |
| --- | --- | --- |
| A killed supervisor, failed starts, too many open files | [Fixed](../mounts-across-a-killed-supervisor.md). In an [earlier attempt](../../experiments/daemon_remainders/README.md) the child served on, and the next mount failed with "node id 0 is in use". | `SupervisorDeathTest` |
| A killed supervisor without systemd | A limit: `fuse_dev_release` (Linux 6.1 and 6.12) aborts the connection with its last descriptor. A later call changes nothing. | `MountPointTest.CallAfterAKillOfTheSupervisorWithoutSystemdChangesNothing` |
| The guide's command for use without systemd left its mount point writable | Fixed: the directories of `mount_points` are immutable without an option. The test runs the guide's line, and failed with 8ce94b6. | `MountPointTest.CommandOfTheDeploymentGuideProtectsItsMountPoint` |
| Another unmounted mount point takes writes | Legal, as after any unmount. Postfix also bounces on the EPERM of an immutable one, so the guide makes it require the unit. | `MountPointTest.UnprotectedDirectoryAcceptsFilesAfterAnyUnmount` |
| A pass that fits neither into 16 MiB nor into `/tmp` gives EIO | Legal: the error changes nothing, and a rewind lists all names | `RestartTest.PassBeyondTheRecordedBytesFailsUntilItIsRewound` |

## Failed attempts and wrong guesses

The first test of committed calls paused the block server. No call committed, because each lookup now waits for that
server too. A counter showed this, and the test now slows the flush instead.

## Independent check

A tester checked 19,304 racing name operations on three nodes during 187 faults: repeated kills of node processes,
alone or with faults of servers and links. All were linearizable, none gave EIO, and fsck passed. Open unlinked files,
lock waiters and preloaded renames survived a kill. The check found bugs 148 to 150. The changed old tests read as
strict as before.

Another tester checked the later fixes. Five readers listed 70,000 names (18 MiB), with seeks and rewinds, while another node renamed them.
Over 22 kills of the node process, on one mount and on two, all 369 passes had one name of each file; 92 of them spanned a kill. The temporary file was
empty afterwards. With a `/tmp` of 110 MiB, 11 of 137 passes gave EIO and none was wrong. Under systemd, SIGHUP and SIGUSR2 kept both kinds of mount, and a
purge and a new installation worked with an immutable mount point. Mounts on a tmpfs and on a read-only filesystem worked. Three empty mount points stayed
mutable without a warning: one whose line of fstab had a symbolic link (bug 210), one below a stopped automount, and the root of a tmpfs.
A large listing while `/tmp` was frozen got the node fenced, as it did before these fixes (bug 208).
