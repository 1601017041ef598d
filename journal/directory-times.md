# Directory times without an exclusive lock for each change

## Problem

Mail readers poll a directory's mtime, and tar and rsync compare it. A stat that starts after a change
must show a new value, the value must not go back, and it must be stable once the last change has
returned. If every change updates one page, that page's lock moves for each delivery, and a directory
takes about 800 changes a second.

## The first design: write windows

The root stored the end of a one-second window. Within it, writers left no time, and stat reported the
current time, kept monotonic by the value block of a further lock. Writers renewed the window every
0.7 s, which revoked all of them.

We had accepted that the time advanced for up to a second after a burst, and both checkers allowed it.
That was wrong: after two nodes had each created 300 files, tar reported "file changed as we read it" in
15 of 15 runs. Without its allowance, the simulator's checker failed 14 of 20 contended seeds. The first
stat of a window was also up to a second in the future.

## Options

A node can crash just after a change has returned. A later stat must tell that from a crash without a
change. So either the writer sends a message before the change, or its journal record holds the evidence.

| Option | Verdict |
| --- | --- |
| Each stat revokes the writers and stores the time in the root | Built. One poller costs 39% to 57% of the deliveries, and 64 cost 98% |
| Writers hold a token that a stat revokes, and request it again in parallel with their journal write | On paper: a crash between the two leaves a change without a new time |
| A page for each directory and node | On paper: allocation and repair for up to 256 further pages in each directory |
| A time in each bucket; stat takes the maximum | On paper: a writer with a slow clock must know every reported time, which needs a second round for each stat, and a scan before the first write after a restart |
| A time and a count in each bucket; stat reads them all | On paper: 32,000 pages for 2 million entries |
| Writers keep a time and a count in memory; stat asks them | On paper: a crashed writer's are lost |
| The last two together: memory is a cache of the buckets (chosen) | Below |

## The shared period

The mtime is the latest time in any bucket, plus 1 ns for each change in the period. The count makes each
change advance it, whatever its node's clock is and without knowledge of what any stat has reported.
Splits and merges keep the sum. The fields were unused in buckets, so a change writes no further byte.

The lock server keeps the same sum for the root's lock, and a stat makes it probe the holders. Nothing is
revoked. A holder reports only durable changes, so a reported time can always be computed again from the
buckets. That scan is needed only when a failure has left a gap in the server's sum.

- **The scan does not stop writers.** The sums before and after it show how many changes were concurrent.
  Counting those twice is harmless, because they overlap the stat. With none, the result is exact. Merges
  would move counts across the scan's position, so they wait for it.
- **The count would put the time in the future**, by 3.5 s after a day at 40,000 changes a second. It
  therefore saturates at a million, where a stat starts a new period, and a stat waits out the remaining
  lead of at most 1 ms.
- **A period needs no renewal.** The node that started it queries the sum every 0.4 s, and ends the period
  when the server has seen no change for that long. No wall clock takes part in that decision.

## Measurements

`simulate-deliveries --request 50 --duration 4 --round-trip R --pollers N`, 64 nodes, seed 1: deliveries a second in
seconds 3 and 4, and in parentheses the median stat in ms. A poller sleeps 0.5 ms between stats. All rows
wait for the array's receipt of a create.

| Round trip | Design | No poller | 1 poller | 64 pollers |
| --- | --- | --- | --- | --- |
| 0.2 ms | Write windows | 32,022 | 31,942 (0.2) | 32,028 (0.7) |
| | **Shared period** | 32,229 | 32,391 (5.8) | 32,272 (5.8) |
| | Without an interval between rounds | 32,229 | 32,279 (1.6) | 32,273 (2.2) |
| | Each stat ends the period | 32,229 | 19,514 | 726 |
| 2 ms | Write windows | 6,292 | 6,390 (2.0) | 6,337 (7.8) |
| | **Shared period** | 6,621 | 6,719 (6.9) | 6,536 (12.1) |
| | Without an interval between rounds | 6,621 | 6,611 (7.0) | 6,699 (9.3) |
| | Each stat ends the period | 6,621 | 2,863 | 114 |

The variants are in `experiments/directory_times`. CPU time is free in the model. Without the interval, 64
pollers cause 47,000 probes a second, and as many answers, on one lock server that can handle 100,000 to
175,000 messages. With it they cause 10,000.

`bench/polled-directory N` on real mounts, with pollers that never sleep:

| Set-up | No poller | 1 poller | A poller on each node |
| --- | --- | --- | --- |
| 64 nodes, one run | 13,746 and 13,666 | 13,303 | 12,839 |
| The same with write windows, one run with some CPU steal | 10,883 and 12,490 | 10,240 | 7,580 |
| 8 nodes, busy machine, median of 3 | 3,087 | 2,977 | 2,862 |

Two further runs of each 64-node row had so much CPU steal that they gave 1,900 to 6,100 in any column.

tar now fails in none of 15 runs, and 1,600 seeds pass the strict checker with 11,040 scans.

## What it costs

A stat of a directory in a shared period is slower than before, as the table shows. It also waits for the
recovery of any failed node that holds the root, since that node's journal may have a change: 2.0 to 2.2 s
after a kill, where the old stat took 12 ms. In those two runs, with 500,000 entries in about 12,000 buckets, the
scan added about 0.1 s to the stat, and the longest delivery was 2.0 to 2.1 s, as before.

The design has no clock heuristics, but it is not less code: the probes are a new part of the lock protocol.

## What went wrong on the way

- A query that arrived while its shard was being rebuilt was never answered. The directed test of a lock
  server's restart found it.
- `DirectoryThatOneNodeHasSplitInTwoBecomesParallelAtOnce` failed with 359 ms against 350. A trace of the grants
  showed an older defect: a writer that had waited for the upgrade lock trusted its hint from before the
  wait, and asked for a root exclusively that had become shared. It now reads the root first. Over 40 seeds the
  longest delivery fell from a median of 239 ms to 223, and from at most 443 to 356. Write windows had 234 and 681.

## Wrong clocks and coarse readers

One create under a clock that was 30 days ahead left the mtime in the future, where each change added 1 ns.
Python's `mailbox.Maildir` compares doubles, which resolve 238 ns, and counted 1, 1, 1, 1 messages in place
of 1, 2, 3, 4. A clock that is behind has the same effect, and no checker saw it, because they compared
nanoseconds. In the same way, the ctime is the later of the inode's and the root's, so a future value in
either hid all changes of the other.

| Reader | Compares |
| --- | --- |
| `mailbox.Maildir._refresh` | Doubles with `>`, from 2.1 s after its last listing |
| Dovecot, `maildir_sync_quick_check` | Seconds and nanoseconds with `!=`. It also rescans each second while the mtime is not older than its last check |

| Option | Verdict |
| --- | --- |
| Return to the clock at the next change, as ext4 does | The mtime goes back, so Python misses that message. With a slow node it would do so all the time |
| Let a future mtime run at half speed, for readers of whole seconds | On paper: elapsed time comes from the same clocks, and two writers that disagree push the mtime ahead without bound. Such a reader has to distrust an mtime that is not in the past on any filesystem |
| 1 µs for each change | On paper: in a shared period at 120,000 changes a second, the mtime gains 120 ms a second. Either a stat waits for that, or a new period revokes all writers every 33 ms |
| 1 µs for each change of a single writer, and for each report of a node in a shared period (chosen) | Below |

A stat probes every holder, so only a node's first change after a probe has to add a step. The count then
grows with the probes, at most 10,000 a second, and not with the changes. Without a poller it grows by one
for each writer every 0.4 s. A new period starts at 4,000, which limits the lead to 4 ms.

A probe can arrive between a transaction's decision not to count and its commit, if that waits for the
journal. The change would then be in no count, so the commit checks again (`Transaction::require_at_commit`).

`simulate-deliveries --request 50 --duration 4 --round-trip 200 --mounts-per-node 8 --pollers N`, second 4:

| Deliveries a second (median and longest stat in ms) | No poller | 1 poller | 64 pollers |
| --- | --- | --- | --- |
| 8ce94b6 | 65,746 | 65,695 (5.8, 6.3) | 66,406 (5.8, 6.3) |
| 1 µs for each report | 65,746 | 64,940 (5.8, 24) | 65,434 (5.8, 35) |

At first the longest stat with 64 pollers was 415 ms. All of them see the limit at once and queue for the
upgrade lock. The first is granted it before the others ask, so it cannot dismiss them, and each took a
turn of one query. Now whoever finds the work done dismisses the rest.

A change of the mode, owner or extended attributes reads the directory's ctime and exceeds it, and a change of
the entries exceeds the inode's ctime. A rename of the directory itself only [keeps a later ctime](bugs/729-directory-times-after-a-wrong-clock.md):
reading its root to exceed that would add a lock to every move.

A directory that is years ahead needs a way back, so `touch` resets it. Programs touch directories too, and a
step back can hide one change, so that needs a lead of a day. An explicit mtime is never built on, and no
time of a file is derived from an earlier one.

Six of the eight `WrongClockTest` cases and ten of the shared period's fail on 8ce94b6. The simulator's rule now
demands 1 µs, and its planted bug `kSkipChangeCount` leaves the mtime to the clocks.
