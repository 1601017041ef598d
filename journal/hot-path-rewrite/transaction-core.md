# Transactions that do not wait

> This describes the [unreleased rewrite](README.md). The product has [a later design](../transaction-core.md).

## The problem

`src/fs` took 169,000 of a delivery's 464,000 instructions, and 372 of its 673 allocations. The profile was flat, because
the cost was the structure: every function that might wait was a coroutine, each page that it read was decoded into a
vector, and five further frames wrapped each call for the case of a rejoin. A delivery waits for a lock only twice.

## The design

A body is a plain function. A miss records what is needed and returns `kRestart`, which bodies already passed on for
the lock order. So a lock wait now costs a second run of the body, and a hit costs no frame.

| Question | Decision | Alternative, and why not |
| --- | --- | --- |
| How does a body wait for anything else? | A task that runs before the next run, or between the body and the commit | Remembering in each body which waits are done. All flushes and direct writes only have to precede the commit |
| Long bodies? | `run_step` repeats one step from a savepoint | Restarting is quadratic for a seek through an extent tree, and a write batch must not restart after it has acknowledged a write |
| Progress with a bounded cache? | A transaction pins the pages that it has read | Without pins, a body that needs over 32 pages under one lock would restart forever |
| Change a page in place? | Copy it once | The journal needs the old image for its delta and its write-back, and a restart for its undo. The copies of a delivery's buckets cost 700 instructions |
| Checksums at write-out? | At the commit | Each image of a delivery goes into a record of its own, except the inode's after a write, so deferring would save almost nothing. Replay checks a rebuilt page by that checksum |
| What does `FileSystem` return? | A `Task` over a `TaskSource`, in a reused object with one long-lived coroutine | An eager result-or-task type would move a body that its waits point into, and would change every caller |
| A rejoin? | The runner destroys the executors, and only then creates a coroutine for each interrupted call | Wrapper frames on every call |

The alternatives were rejected by reading, and not built.

Four tables kept callers from seeing a change too early. One `VisibilityTable` now maps pages, names and directories
to the records that a reader must wait for. It is consulted only for locks under which this node has made a change.

`src/fs` copies the data of a write once, into a buffer that the journal, the write to the array and the `BufferedWrite`
share. A write below 1 KiB has a second copy, or a series of short appends would retain a block for each.

## What each change gains

For one delivery, by `NODE_COUNT=8 PREFILL=100000 bench/counts instructions`. Each row is the profile's lines for the
code concerned, in the runs before and after that change. They are single runs. The lines of the main path repeat
within about 10%; splits and refills vary more.

| Change | Code | Instructions | Allocations |
| --- | --- | --- | --- |
| Plain functions and views | `fs/inode` | 21,700 to 6,600 | 61 to 3 |
| Calls without frames | `fs/node`, without checksums | 19,800 to 2,300, and about 5,000 more in `fs/transaction` | 87 to 2 |
| One shared copy of the data | `fs/data` | 3,400 to 1,900 | 13 to 1 |
| The space manager tests a condition, and no longer runs after each allocation | `SpaceManager` | 3,700 to below 200 for each function | 6 to 0 |
| xxHash's run-time choice of AVX2 | Validating value blocks | 8,900 to 2,800 | |
| Encoding the reservation into its final buffer | `fs/reservation` | 3,300 to 1,800 | 10.5 to 2.3 |
| ThinLTO | The whole node | 245,000 to 220,000: an upper bound, because the second run also had less background work | |

All of `src/fs` is now at 56,000 instructions and 16 allocations. That includes the work on
buckets, and the calls that the adapter no longer makes.

## What is left

Without the directory and coherence code, 40,000 instructions remain, against a budget of 18,000. Checksums of whole
pages take 6,000. No other function takes more than 3,000. Two bodies run twice, and every run takes its locks and
reads its pages. A large further gain therefore needs fewer calls and no lock waits, as with host groups.

## Mistakes

- A task starts lazily. The wait for space computed the missing units after the restart had marked all units as
  unused, and so asked for none. Four of 60 simulator seeds hung, all on fragmented volumes, and no unit test did.
- Undoing an interrupted `fallocate` left one block, because an extent tree never lost depth. The undo now moves an only
  child back into the inode.

## An interrupted fallocate

To let a killed caller exit and finish its call in the background would let the call grow a file after a later
truncation. Holding the inode's lock throughout would mean waiting for space with a lock. So an allocation has no
visible effect until its last transaction, and an interruption frees its blocks. It frees nothing once another call has
changed the file, because that call may have written to them. Punching cannot be undone, and always completes.
