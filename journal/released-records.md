# Releasing records that replay no longer needs

## Problem

After [batches](write-batches.md), the block server still wrote 16.9 kB in place for a delivery, of which 12.6 kB were the two copies of records. Nobody ever reads most of them:
the intent log has made them durable, and the node's next checkpoint makes them obsolete. `commit_benchmark` offered 40,000 deliveries a second, and the log filled up
because its checkpoints could not keep pace. Commits then waited for up to a second.

## Options

| Option | Saves | Why not |
| --- | --- | --- |
| The mirror omits bodies that are at home | 4.1 kB | New rules in replay |
| Release only obsolete mirrors | 6.3 kB | Needs the same change of the repair as the last row |
| Use a small part of the ring, so that laps overwrite each other in the cache | About 8 kB | Loses the ring's room for bursts and large records |
| **Release both copies** | 10.2 kB, measured | |

The first three were calculated, not built. A trim would punch holes, which ends the ring's reserved space and needs a sync. A release only drops blocks from the cache.

## Decision

A node checkpoints after 512 KiB instead of a quarter of the ring, which is 8 times a second at the peak. The server's log holds 3.6 MiB of each of 64 nodes before its sweep starts, and the
sweep now takes the rings last. Replay gets shorter too.

Obsolete records were not useless: replay and repair read them when the *header* is damaged or stale. Each use is kept.

| Damage | Before | Now |
| --- | --- | --- |
| The last header write is lost | Replay starts earlier, and succeeds | The same: a release lags one checkpoint behind |
| An older header of the same journal | Succeeds within half a ring. Beyond that, a later record reports it | Reported sooner, by a record header that stays in every interval. The repair loses nothing |
| A header of an earlier journal | The start of the ring reports it | The intervals there are never released |
| An erased header | The repair takes all records that it finds, and counts gaps as lost | Each record states the checkpoint, and a gap before that is no loss |

A release that is delayed could erase new records in the same place, so records and `close` wait for it. An interval that new records would reach soon is not released.

The default `write_batch` writes zeros for a release. The simulated disk therefore erases what the real one merely may.

## Tests

`ReleasedRecordTest` has each row of the table, for every header of a journal that has wrapped. It failed when the intervals' first headers were released too, and when the repair ignored the stated
checkpoint. It does not fail if the interval after the one at the ring's start is released: that rule matters only if an earlier journal's records reappear there, and the simulated disk shows zeros.
