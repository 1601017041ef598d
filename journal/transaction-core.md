# Transactions that do not wait

## Problem

A delivery took 649,000 instructions and 1,047 allocations in the node, with a flat profile. Every function that might wait was a coroutine, and five more frames
wrapped each call for the case of a rejoin. A delivery had about 30 transactions, and waits for a lock twice.

The [unreleased rewrite](hot-path-rewrite/transaction-core.md) had removed that cost, but it assumed writes that return early, and had no data checksums and no confirmation of queries.

## Decision

A body is a plain function. A miss records what is needed and returns `kRestart`, which bodies already passed on for the lock order. So a wait costs a second run of the body, and a hit costs no frame.

| Question | Decision | Alternative, and why not |
| --- | --- | --- |
| Migrate beside the old interface? | No. A script converted all 76 files in place, and about 20 waits that were no lock and no page were changed by hand | Two kinds of body would have split every helper function in two |
| A wait that only has to precede the commit: a flush, a direct write, a feature bit | `run_before_commit` | |
| A wait whose result the body needs: file data, a change summary | `restart_for_result` stores it in `get_state`, which lasts until a lock is released | The rewrite kept coroutine bodies for these, with savepoints: a second kind of body |
| Long walks, for which restarts are quadratic | A seek keeps its position in `get_state`. Walks of index pages and region upgrades request all pages before they restart | |
| Progress with a bounded cache | A page from the disk is pinned until a lock is released | A body that needs over 32 pages under one lock would restart forever |
| What does `FileSystem` return? | A `Task` over a reused object. `await_ready` runs the transaction, and one long-lived coroutine serves all waits | |
| A rejoin | The runner destroys the executors, and only then creates a coroutine for each interrupted call | |
| Page images | Encoded into recycled vectors, and copied once at the commit | Encoding into the shared buffer saves a copy of 200 bytes to 4 KiB, but changes every encoder of `src/format` |

The alternatives were rejected by reading, and not built. The rewrite's table of hidden changes was not ported: with durable calls, one sequence for each lock and one table of names remain.

A second run must not repeat a heuristic's input. The prefetcher's miss count is therefore recorded once for each transaction, and counters advance at the commit.

## What each change gains

For one delivery, by the callgrind step of `bench/counts` with 2 nodes and 2,000 entries, one run each. Other layers changed between some runs, so those rows compare profile lines.

| Change | Compared | Instructions | Allocations |
| --- | --- | --- | --- |
| Plain bodies | The whole node, with no other change | 649,000 to 587,000 | 1,047 to 785 |
| The space manager tests a condition instead of running after each claim | Its functions | 8,200 to 1,700 | 6 to 0 |
| Extents and block addresses inline | Their allocations | | 6 to 0 |
| Calls without frames, and a reused `Transaction` | Constructor, destructor and `commit_or_abort` without the append, against `reset` and `try_commit` | 680 to 450 for each call | 5 frames for each call to 0 |
| No moves of inodes, one search for a lock and its page, recycled bucket images | The whole node, with no other change | 257,000 to 244,000 | 59 to 55 |
| Only the first and last block of a write are padded | `write_file_data` with `--sizes mixed`. An aligned write gains nothing | 19,900 to 12,200 | One fewer |

## The rename predictor stays

It was to be deleted, because Postfix and Dovecot change the name, and host groups keep a Maildir name's bucket on its node. Deliveries in the third second of
`simulate-deliveries --nodes 16 --continuous`, one seed:

| Names | With it | Without it |
| --- | --- | --- |
| The temporary name is kept, and has a host part | 1,929 | 1,938 |
| The same in 1,000 mailboxes | 2,137 | 2,095 |
| Kept, without a host part | 1,336 | 1,094 |
| Changed, without a host part, so that it never fires | 1,093 | 1,057 |

The third row is a document store that renames `tmp/ID` to `documents/ID`. It gains 22% from 89 lines.

Eight values of `disable` are gone, because no test or script used them and their comparisons are in `hot-directories.md`, `concurrent-renames.md` and `large-files.md`.

## What is left

`src/fs` and the journal's append take about 75,000 instructions, in 17 transactions. A query costs 900 to 1,500, a lookup 3,500, a create or write 7,000 and a rename 12,000, each change without its commit of 3,500.
A rename reads each root page three times. Each of the 8 page images and the data block is one allocation.

## Mistakes

- An inline vector for the extents made every inode slower to move: Boost's `small_vector` takes 70 instructions to move nothing, and a delivery moved 85 of them.
