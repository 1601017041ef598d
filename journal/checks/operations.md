# Independent check of the standby, reloads, scrub, usage and the reserve

By a model that wrote none of that code, from the manual, on one machine with a load average of 140 to 290. It also covers the
[cache's locking](../cache-lock-convoy.md), the intent log's commits, corrupt ledger pages and holes over NBD. The builds were 74a1a3fa, f60cec77, 7e9546d8 and 97a08ff1.
The load was `tandemfs bench` on three nodes, which verifies each delivery through another mount. No acknowledged data was lost, and no answer was wrong.

## Findings

| Finding | State |
| --- | --- |
| A reload with a `lease` or an order of `lock_servers` that the cluster refuses reported a rollback, and the mounts hung | [Bug 430](../bugs/430-rollback-reads-the-refused-configuration.md), fixed by the checker, so without a second reader |
| After the lock servers had got a new block protocol, the two healthy hosts of a standby pair fenced each other: 3 times in 11 s | [Fixed](../standby.md) in 53530132. The same run then had no fence |
| An owner that its unit restarts during a slow fence serves, is powered off, and must be fenced again | A documented limit |
| A standby whose device has become read-only shows `ready`, and fences the owner before it finds that it cannot write | A documented limit |
| Of three simultaneous `reload` commands for one node, one lost its signal, and failed after 30 s with "does not answer" | A documented limit. The node was reloaded once |
| A reload with a wrong key or block server address exits with 0 after 5 s, and calls wait | As documented: it looks like a cluster that is down. A second reload ends it |
| A reload that could not store its buffered writes blamed file locks | The message is corrected |
| `snapshot create` warns that a captured device "has not been released" | Open; the snapshots were whole |
| With `snapshot_command`, each host lists only the snapshots that it has made | Now documented |
| `usage --json` prints U+FFFD for the bytes of a name that is not UTF-8, so two rows can have one name | Now documented. The text output escapes them |

## Standby

Two loop devices on one file stood for the hosts, and each process was restarted after 200 ms, as by the unit. The fence command killed the other process,
or failed, hung, took 4 s, or exited with 0 without any effect, which leaves only the lease.

Eight runs had 199 faults, of which 113 moved the volume, and 55,596 deliveries without an error. `fsck --verify-data` was clean after each run.

| Statement | Faults |
| --- | --- |
| A dead, paused or cut-off owner is replaced, and callers get no error | SIGKILL, SIGSTOP, packets dropped in either direction, reads of its device fail; also together with a lock server, a node process or a reload |
| Never two owners | With the fence without effect: the owner resumes after 1 to 2.2 s, both hosts pause, or the standby pauses just after its fence or within its wait while the old owner returns. Each replaced owner exited |
| If the fence fails, the volume stays | The command fails or hangs for 4 s, and the owner resumes |
| Both hosts start at once | After a clean stop (4 s until both had their roles) and after SIGKILL. One owner each time |
| A standby alone starts a site | All servers are killed, and the old owner stays down |
| `scrub` and `usage` wait through a failover | They did. `grow` fails with the connection's error, and its repetition succeeded 7 of 7 times |
| `snapshot create` | It fails if the owner is killed or paused during the capture. Four copies of the device, from both hosts, were mounted and had every file |
| The standby waits for a block server with one address | It was paused for 5 s and not fenced. The set-up in a running cluster failed no call |
| `status` says why the standby cannot take over | For that owner, and for an unreadable device |

## Storage

| Fault | Rounds | Result |
| --- | --- | --- |
| Up to two kills of the block server, and then of everything; 7 rounds with a cache and a log of 16 MiB; one flipped bit in the log in every second round | 19 | Whole. An `nbdcopy` from the restarted server, whose cache held the log, equaled the image after its clean stop |
| The ext4 under the image is shut down without a flush of its journal, and everything is killed; both durability modes | 4 | Whole |
| The same, and 64 KiB of a ring or one bit of a journal header damaged | 11 | Whole |
| The same, and a reservation, free queue or orphan page damaged on one node or all | 27 | Every node mounted, and survived a second crash. `fsck` reported lost space in 10 rounds, and the repair kept all files |
| Volumes of 8ce94b6, one stopped and three crashed, with files of up to 20 MiB, overwritten, truncated and appended | 4 | `fsck`, all contents and `scrub` were right, also after changes by the new program |

The 42 rounds on ext4 had 19,067 acknowledged deliveries. One more run ended in its first round, because its ext4 stayed shut down after a new mount.

## Reload

| Statement | Check |
| --- | --- |
| No call fails | About 100 reloads under deliveries, consumers and puts: 66,818 deliveries. Most took 0.3 to 0.6 s |
| Programs keep their files | 16 rounds with a half-read listing of 3,000 names, an unlinked open file, a buffered append and an empty new file. Also a running executable, a `watch` (it asks for a rescan) and a `scrub` |
| It waits for a moment without file locks | Nine processes incremented a counter under `fcntl` locks during 45 reloads: no holder was killed, and the count was exact. A lasting lock refuses it after 10 s, and `--force` kills the holder |
| A refused or interrupted one changes nothing | A truncated, foreign, missing or released program, an unknown setting, and SIGKILL of the command: the mount served on |
| A stop during a reload | SIGTERM and `umount`, each at 12 moments: the node exited and left no mount |
| Any order | 12 upgrades of three lock servers, three nodes and the block server in random orders, with a new lock protocol, and a new block protocol in 4: 45,826 deliveries, and 7,795 distinct counter values. One node needed `--force` |
| Any order, with a standby | 12 upgrades with a new block protocol, after the fix: no fence, and 12,535 deliveries |

## Scrub, usage and the reserve

| Statement | Check |
| --- | --- |
| No false report | 142 runs of each command beside overwrites, truncations, holes, attributes, splits, removals, discards and killed node processes. The sums of an unchanged directory were exact each time |
| Damage is found and named | One wrong byte at 280 positions in data, inodes, directory, extent and attribute pages, a symbolic link, chunk headers, region pages and ledgers. `scrub` and `fsck --verify-data` agreed on all: both reported 264, and neither reported 16 chunk headers, presumably of free chunks. Also 8 in files of format 2 |
| It resumes | After SIGTERM, SIGKILL and SIGHUP |
| Names stay data | Newline, escape, quote, a right-to-left mark and invalid UTF-8 are escaped |
| Only root | Another user, also as root of a user namespace, is refused by `scrub` and `usage`, and cannot signal a reload |
| The reserve | Users on 2 and 16 nodes filled the volume by writes, small files, `fallocate` and buffered writes. The whole reserve remained, to the MiB, and root wrote 8 MiB |
| A full volume | Users could remove, rename and truncate. Space that one node had freed was usable at once on another in 16 rounds. `scrub`, `usage`, `reload` and `grow` worked |
| Settings | 23 variants of a file with the new keys, and 15 mistyped values: each was accepted or refused with its line. The accepted values were not compared |

## Not covered

Persistent reservations, real hosts and arrays, the systemd units and their sandbox, Dovecot itself, a frozen clock, and reads by the history checker during these failovers.
The shutdown of ext4 loses its metadata, but no write that the loop device has completed. Rates stayed below 1,500 deliveries a second, so the cache's locks had little contention.
`scrub` and `usage` ran on at most 12,000 files.

Afterwards `tests/packaging/run-in-vm` passed on 5a10efc, with its late block server, its upgrade under the mounts and its killed supervisors under systemd. It does not start the standby's unit.
