# Mounts that survive a killed supervisor

## Problem

The supervisor of [bug 7](bugs/07-daemon-death-bounces-mail.md) held the last descriptor of each FUSE device, and the kernel aborts a
connection with that descriptor (`fuse_dev_release`, Linux 6.12). A kill of it, or of the whole unit, gave ENOTCONN, on which Postfix bounces
accepted mail. So did five failed starts, and a refused rejoin. Any process of ours that holds the device can be killed with the others.

## Design

Process 1 holds it. Before it reports readiness, the supervisor puts the devices, the restart state, the listing file and both ends of the
supervision socket into systemd's file descriptor store. A supervisor that receives them treats its start as the death of a node process.
The restart protocol did not change.

| Question | Choice | Why |
| --- | --- | --- |
| Is a store complete? | The state file is stored last and removed first | Each notification carries one name, so the set is not atomic |
| Does the layout match? | The state's name holds the inode, size and time of the program | A layout version relies on someone raising it. The cost: a kill between an upgrade and the next restart disconnects. |
| Has the old node process stopped? | It holds an `fcntl` lock, for which the new supervisor waits | It is not the new supervisor's child, and its threads can wait in their own FUSE requests. Such a lock ends with the descriptor table, and the notifier does not inherit it. |
| Which threads belong to dead processes? | Each node process records its id in the state | That list was in the supervisor's private memory |
| Polling | `FDPOLL=0` | systemd would otherwise add the device to its epoll set, which each request wakes |
| Remaining processes | `KillMode=process` | A notifier or helper thread can exit only once the successor answers. systemd would wait 90 s for it, several times, before it started that successor. |
| An invalid configuration file at the adoption | The supervisor retries each second | An exit would restart the dependent units, or end a service of fstab |

A node process that cannot start, or whose rejoin is refused for its id or its settings, is now started again indefinitely. Those exits do not count as
crashes, because the inherited requests have not caused them. After real crash loops the inherited requests get EAGAIN instead of EIO; Postfix defers on the first.
A node still gives its mounts up if the volume is another one, has lost its durable records, or the result of a call is unknown.

### Units that require the mount

`Restart=` enqueues a restart job, which systemd 252 propagates to each unit with `Requires=`, and it stops those first. A process of Postfix whose request the dead
node had read cannot be killed (`request_wait_answer`), so its stop and the mount's start would wait for each other through all stop timeouts. This was
reasoned from the sources, and not reproduced. The options:

| Option | Result |
| --- | --- |
| `RestartMode=direct` | Needs systemd 254 |
| `Wants=` in the dependents | `systemctl stop` of the mount leaves Postfix running, and it bounces |
| A second unit that holds the store, behind the documented one | Moves the log, the signals and the drop-ins of existing installations to another name |
| `Restart=no`, and `OnFailure=` starts the unit | Also starts it after a stop that has failed, and loses the store if the kill hits a start |
| **`ExecStopPost=` enqueues a restart that ignores requirements, only after a signal** | Chosen. If it does not run, `Restart=` still does. After a real disconnection the exit code is 1, and the dependents restart as they must. |

### Late servers

The unit's start timed out after 90 s, and systemd never retries the start jobs of dependents. `TimeoutStartSec=infinity` alone would block `remote-fs.target`,
and with it all logins but root's, on a machine whose cluster is down or misconfigured. A target with `JobTimeoutSec=90` now stands between the two.

### fstab

The helper starts a transient service without dependencies; the mount's own unit orders it. An instance of `tandemfs-mount@` would not do: two volumes can use one id,
and a shutdown would stop it beside the programs that follow the mount unit. Under an automount, autofs blocks each path walk by a process outside the helper's process
group, so the helper passes `/proc/PID/fd/N`. A second mount in `/run` with a bind mount was rejected, because it left the real directory mutable.

### Full tables

Opens and lookups of new names fail with ENFILE while fewer than 65,536 records, plus one for each request in progress, are free. The tables of lock holders
and of requests on open files have no such check, and an overflow there still disconnects at the next death.

## Wrong guesses

- The state was first a memfd. `ftruncate` obeys `RLIMIT_FSIZE`, so a node with a limit of 64 KiB did not start (`NodeMemoryTest.ListingNeedsNoSpaceForATemporaryFile`).
  It is now the file behind an anonymous mapping, opened through `/proc/self/map_files`.
- The test fixture killed a supervisor only if its node process was alive. With endless retries, it often is not.

## Tests

`SupervisorDeathTest` uses a mock of the store. With 8ce94b6, `OpenFilesAndListingsSurvive`, `DeliveriesTakeEffectOnce` and `CallerWaitsKillablyWhileNoProcessRuns` failed; its
other tests were not run there. So did the two `NodeExitTest.CallsWaitWhile` tests, and `RestartTest.CallsWaitDuringRepeatedCrashesBeforeTheJoin` and
`CallInProgressGivesEagainAfterRepeatedCrashes`. ENFILE has only a unit test of the admission rule, because a real mount would need two million descriptors.

`tests/packaging/run-in-vm` uses systemd 252, Linux 6.1 and Postfix 3.7 without the status filter. The block server started 100 s late, and Postfix then started. Four kills of each of two nodes,
of the main process or of all, kept open files working and did not restart Postfix. An automount survived a kill too. It delivered all 16 messages, with no bounce and no deferral. The emulator allows no more.
