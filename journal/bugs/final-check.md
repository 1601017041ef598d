# The check after the last fix

All runs used f6b90eb, after which the product did not change. They shared one machine with Linux 7.3, so their durations mean little.
Independent testers wrote the loads and the checkers.

| Check | Size | Result |
| --- | --- | --- |
| A recorded history of renames, listings, appends, file locks, directory moves and open unlinked files | 16 nodes, 153,502 calls, 58 faults of 23 kinds | No violation. The checker detected all 13 planted ones. One append stalled for 3.3 s after the faults had ended. |
| A directory of 2 million entries whose renaming node is killed | 16 nodes, 16 rounds, 9,360 confirmed renames, 144 in progress at a kill, 25 listings | No violation, and fsck was clean. The checker detected all 4 planted ones. |
| Volumes of 618acc0 and f7b7a14, crashed under load or stopped, then mounted, repaired, taken over or grown | 16 rounds | Every confirmed file was intact. |

The history has no power loss, mapping or full volume, and its checker only prints stalls.

## The original cases

155 cases of the first testers' scripts were run. Their copies redirect signals to the node process or its supervisor, permit shared mappings where a case needs them,
run `take-over` after a restore, restart a failed block server, accept the refusal of an image without its log, and shorten Postfix's retry times. The mail loads and two stress cases are smaller.

| Cases | Result |
| --- | --- |
| 131 | Passed, or only print figures. Three first exceeded a time limit: they passed with a longer one, fewer repetitions, or Postfix's throttle times at 1 s. |
| 19 | Show open bugs: 11, 26, 29, 30, 43, 45, 63, 67 and 69. |
| 2 | SQLite's reader was killed for its lost lock, as [44](44-former-lock-holder.md) intends. |
| 1 | Needs a lost write, which no longer occurs. |
| 1 | `remount` without fstab failed, because the script does not install the helpers ([63](63-small-differences.md)). |
| 1 | Too slow: the node of 68 had 40 MiB after 45,000 of 120,000 directories. |

## What CI does not guard

- The three `AutomountTest` cases are skipped on a kernel without autofs, and take over a minute each in a guest, so CI runs none there.
- The gain of [64](64-move-deadlocks-mount.md)'s second fix has only expected failures.
- The tests of 138's start race and of 158's remainder were never seen to fail.
