# Independent check of format 3, the high-water marks and directory times

By a model that wrote none of that code, on real processes and a heavily loaded machine. The builds were 51f96e1 and the two fixes
that this check led to: [220](../bugs/220-repeated-boot-id-hides-older-image.md) and
[221](../bugs/221-current-image-refused-after-older-one.md). Both came from asking what a wrong clock, and the remedy in each error message, would do.

## Data checksums

A model of 72 files, from a few bytes to sparse ones of 1 TiB, was compared with every read. Between rounds, single bits of data blocks
were flipped in the stopped image. A read had to fail exactly if it included such a block, and `fsck --verify-data` had to list exactly those files.
Five of six runs began with files that 8ce94b6 wrote, two ran on a full volume, and two with journals of 256 KiB.

| In 31 rounds | Count |
| --- | --- |
| Writes, appends, truncations, hole punches, zeroed and preallocated ranges | 104,990 |
| Reads; those that rightly failed | 122,932; 2,171 |
| Flipped bits; those in small files of format 2 | 1,223; 157 |
| Kills of the block server; those with a loss of unflushed sectors | 25; 18 |
| Crashes of all processes under load | 11 |
| Pauses of a node beyond its lease; kills of a lock server | 28; 24 |
| Wrong bytes, false EIO, wrong lists, fsck errors | 0 |

Three writers and five readers on three nodes shared four files for 30 s, with 8 pauses: 2,693 changes, 2,263 sequential scans and 2,235 calls of
`sendfile` gave no error and no log line. On a damaged new file, `sendfile` and a private mapping failed for that block alone. Damaged symbolic links gave EIO.

**A damaged file of format 2 above 128 KiB is read without an error**, as documented. `cp` then gives the wrong bytes a valid checksum.
`fsck --verify-data` listed it, also after an append and two partial overwrites.

## Upgrade

A cluster directory of 8ce94b6 was stopped once and killed twice under load. `cluster up` of the new build returned all 302 confirmed messages and
a copy of `/usr/include/linux`, and 8ce94b6 then refused the volume. Separately started processes were upgraded in ten of the runs above and below,
always with a configured state directory. The default directory and the systemd units were not tested.

## High-water marks

| Test | Result |
| --- | --- |
| 135 random steps with 3 or 4 lock servers of 5 addresses, in random orders of starts: 46 series of kills, empty and old state directories, growth, repair | No stall and no lost name |
| 21 of those steps served a backup without the block server's record, some with one state directory emptied | All refused. `restore` or the current image ended each refusal. The two runs before the fix of 221 deleted the record again |
| An older image under mounted, loaded nodes: a clean copy, a snapshot, an earlier incarnation, restarted lock servers, no marks at all | Callers waited, and continued without an error on the current image |
| Two of three lock servers dead, or their marks unwritable, at a restart of the block server | `status` named them. Retirement or repair ended the wait |

## Times and callers

Four nodes with clocks right, 30 days ahead, an hour behind and 5 s ahead made 7,895 changes in three directories, with 7 kills of servers. Each change
raised the ctime, and each change of entries the mtime, as doubles on any node. Fifteen kinds of calls from outside a node's PID namespace gave EAGAIN, and `statfs` worked.
After a kill of a supervisor without systemd, the mount gave ENOTCONN, the other node worked, and `cluster up` replaced it.

## Earlier reproductions

42 scripts of earlier bugs passed. Three needed `restore` after they put a backup in place or salvage a log.
One of those, a restore followed by growth, was first stopped after 170 s, and then passed in 160 s.
That of unbounded directory nodes was stopped after 400 s, at 110,000 of 120,000 directories and 33 MiB.

## Left as it is

- A node that has not mounted yet exits with "the volume has been replaced by a restored backup" when the current image follows a refused one of an earlier incarnation. Its next start works.
- A node's own log line about lost writes still offers "stop all nodes" as the remedy, which is now `restore`.
- By reading: an image of 8ce94b6 lists no voters, so one lock server without a mark accepts such a backup at once, until another reports.
- A directory whose times are days ahead changes by microseconds, which a poller that compares whole seconds misses until someone runs `touch`.
  A rename of a directory can lower its own ctime.
