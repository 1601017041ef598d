# The simulation: what it models, how histories are checked, and what it found

## Problem

The promises must hold through any crash, pause or partition. Real processes give a few hundred
faults in an hour and cannot repeat one. The simulator runs the shipped protocol and filesystem
code, and the difficulty is the oracle: P3 lets some acknowledged operations vanish, P6 lets
writes to open files take effect late, and a checker that tolerates too much finds nothing.

## Decisions

**The checker sees only calls, results and two events.** The events are a node's kill and the
published view that ends its recovery. Hooks at the commit point would make the search trivial, but
would trust the code under test and change with it. One exception is a counter that says that a
nearly full orphan table ended a grace period.

**A file's identity is its gid.** Each creation uses a new one, so any later result names the file
even if the creator crashed, and inode numbers may be reused freely.

**Volatile changes are part of the model.** A change stays in an undo list until another node reads
what it wrote or a durable operation depends on it. A crash rolls back a suffix. A fence rolls back
only writes to open files (`checking-p6.md`). Treating such operations as merely
optional would accept a create that another node saw and that then vanished.

**A listing is a pair of events.** Its differences from the directory at its start must each be
explained by a change before its end. A rename within the directory explains no difference in the
number of a file's names, which is the guarantee.

**Clients work in bursts.** Recovery takes seconds and an operation a millisecond. Continuous load
would spend nearly all CPU time far from any fault, so clients wake together three times in a lease
and faults start inside a burst.

**A second scenario has more nodes.** Four nodes never form the queue at which a directory splits two levels
at once, and the 256-node scenario has one geometry. `--contended` gives 6 to 12 nodes the random settings and
faults. Its first 200 seeds made 93 such splits, and the ordinary ones none.

## The size of the search

| Step | Seeds that exceeded the state or time limit |
| --- | --- |
| One search for each workload | 4 of 1,500 |
| Independent names searched separately (`history_partition.h`) | 2 of 8,000 |
| Retry with lost writes permitted only for the blocking files | Solved one of those two |
| A conflicting write must be dropped, which is also stricter | Both pass, but a fix made with it may have changed their schedules |
| Retry with the longest rollback first | Solved seed 20741, the next one found |
| Retry with a loss at each failure in turn | Solved seed 41205 |
| Try an absorbed rename before each rename that may have absorbed it | Solved seed 69501, the last of 100,000, in 0.4 s; it had given up after 27 s |
| Skip an interrupted rename first if the next listing shows its source | Solved seed 1011644, one of 20,000 new ones |

What remains expensive is a burst of 200 volatile writes to one file. A search that exceeds its
limit fails the seed; it is never counted as a pass.

## Bugs found

| Seeds | Bug | Fix |
| --- | --- | --- |
| 323 | Unmount closed the journal while a background task freed an orphan into it, which aborted the node. | Transactions stall once the close has begun. |
| 227, 251 | On a nearly full volume a small write continued in a second transaction, so it was not atomic. | It returns the short count. |
| 14, 656 | That exposed short writes on an empty volume: a truncation during the wait for space left more holes than were claimed. | Only a short claim shortens a write. |
| 233, 342 | After a clock had run ahead, two nodes reported the same directory mtime across a change, and a window lasted until the clocks caught up. | `directory-times.md` |
| 13967 | A background split opened a write window, stat reported from it, and a power loss took it: mtime went back. | The opening was made durable first. Since 31397, splits open no window. |
| 1209 | Each emptied bucket started a merge, and every step of one restarted all others. An unlink took 1.4 s. | One merge at a time in each directory. |
| 31397 | A background split opened a write window, so a delay of the split kept a quiet directory's mtime advancing. | Only a change of an entry opens a window. |
| 50002 | A second node's stat went back by a clock jump, with one writer. Not reproduced; waits behind a polling reader could open a window. | A window needs a second writer. |
| 4424, 12035, 22789, 47121 | A node that was cut off from the coordinator learned from a lock server that a fenced node's references were gone, but not that a grace period had begun. It freed a file that the fenced node had open: ESTALE. | Lock servers send the view before they drop a recovered node's holds. |

No seed showed a lost delivery, a non-atomic rename, a wrong listing or an fsck error.

## Where the checker was wrong

- Two stats on different nodes took no simulated time, so the second could be a nanosecond earlier.
  A stat now lasts a microsecond.
- An open with O_TRUNC is repeated on its inode, not by name (3681), and fails with EIO on an
  incomplete file, as does an exchange with one (10559).
- A rename into a removed directory does not observe its source (4919).
- ESTALE was at first accepted after any fence. It now needs an absence beyond the grace period, an
  unmount, a full volume or a nearly full orphan table (11868).

## Planted bugs

The first failing seed of each, counting from 1: skipped fence 61, regrant before replay 1,
acknowledgement before flush 1, page kept after revocation 1, release before the home write 1,
replay without versions 1, trim before flush 1, ignored lease expiry 204, grant before all reports
23, no ancestor check 2, no listing lock 7, committed operation executed again 1.

The grant before all reports took 201 seeds until a fault was added that pauses a node while a lock
server dies. Clients that only poll one name were added for the ignored lease, with little effect
(248 before).

The absorbed-first order changed no verdict. Each of the 14 bugs ran on 40 or 300 seeds before and after it, and
the same seeds failed; the ignored lease first failed at seed 501 in both. The exact check of absorbed renames then
found an absorption of a later request in 44 of 300 seeds, not 33, and none of them was left undecided, not two.

## Runs

Seeds 1 to 100,000 had four failures on 98520e3, all one bug, and none on 348078b. For later runs and their bugs, see
`independent-review.md`. A seed takes about
0.2 s of CPU time. CI runs 200 seeds under ASan and UBSan.
