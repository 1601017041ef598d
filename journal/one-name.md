# Renames onto one name

## Problem

64 nodes that rename onto one name made 384 renames a second with a 1 ms flush. The target is 800.

## The chain

`simulate-deliveries --names 1 --threads 1 --request 50` sends the kernel's lookups too. It gave 637,
472 and 278 a second at round trips of 0.1, 0.2 and 0.4 ms: one flush and about six round trips for
each rename. One turn at 0.2 ms, as the lock servers saw it (`TRACE_LOCKS` in
`experiments/lock_granularity`):

| µs | Event |
| --- | --- |
| 0 | The bucket is granted, and revoked for the next node |
| 191 | The node requests the inode that it will replace |
| 251 | The previous node's release of that inode arrives, and it is granted |
| 1,892 | The bucket's release arrives, after the journal write, its flush and the home write |

That is four round trips. The lookups and the waits for a source's bucket add the rest.

**The wrong guess** was that a lookup moves the locks between any two renames. The queue forms
convoys instead: the lookups are granted together, and a long run of renames follows.

The chain cannot reach the target. Even with no inode, no home write and no lookup, a turn needs one
round trip to the array and one through the lock server. That leaves 125 µs for each, and on the
local cluster a whole turn took 2.6 ms. So more than one rename has to share a flush time.

## Options

Renames a second in simulated time, on 64 nodes. Each row changes the first, except where noted.

| Option | Round trip 0.2 ms | 2 ms | Kept |
| --- | --- | --- | --- |
| Each rename takes its turn | 470 | 54 | |
| Return the new file's lock with the bucket, if other nodes knew the replaced one | 490 | 87 | Yes, and in all rows below |
| Hold an exclusive bucket for 200 µs, or until it changes | 488 | 84 | No |
| Look up exclusively, and hold the bucket until the rename | 447 | 49 | No: the lookups no longer share a turn |
| A lock for the name alone | 390 | 52 | No |
| Forward the renames to the bucket's holder | 12,068 | 176 | No: not crash-safe; see `name-locks-and-forwarding.md` |
| **Absorb the waiting renames** | 5,217 | 1,119 | Yes |

Three more were rejected without building them:

- *Pass the bucket on before its record is durable.* The next record would depend on one in another
  journal, which a power loss can lose alone. Replay would need dependencies between journals.
- *Release before the home write returns.* A late write could overwrite the next holder's, so the
  array would have to compare versions. It saves one round trip of six.
- *A snapshot for the lookup.* The kernel keeps what a lookup returns, so the node needs a reference
  to the inode, taken while the name still refers to it.

## Absorption

Of two renames that follow each other onto one name, the first leaves no trace there. Its whole
effect is to remove its source. A rename that waits for the bucket therefore holds its source locked,
and if another overwrites the name during that wait, it is ordered just before that one and commits
an unlink. `docs/lock-protocol.md` has the protocol, and `src/fs/directory/rename_coalescing.h` the invariants.

It needs no recovery, which is why it won. No node writes anything on behalf of another, and the
on-disk format is unchanged. An absorbed rename that never commits has simply not happened.

The subtle rule is that the overwrite must have been *granted* after the request arrived. Otherwise a
reader could see the new file and then, before the waiter had locked it, the absorbed source. The
planted bug `kAbsorbLaterRequest` drops the rule, and the simulator finds it within 30 seeds.

| `bench/targets one-name`, 64 real nodes | Renames/s | Longest stall of a node |
| --- | --- | --- |
| `--disable rename_absorption` (one run) | 400 | 306 ms |
| Default (three runs) | 2,108 (2,060 to 2,432) | 70 to 80 ms |

In one run, 94% of the renames were absorbed. A name still changes only about 170 times a second, so
a reader that polls it sees fewer of the files than before, as any serial order permits.

**The checker** needed one change. `RenameResult::target`, which only the tests use, now comes from
the absorbing rename for the whole chain. The model still applies every rename in full. The first
version kept those chains in the model's state for good, so that orders which had become equivalent
never merged; with a workload that also left displaced files unobserved, 21 of 902 seeds hit the
search's limit.

## What it does not help

**The `race` layout** (8 nodes, 16 names, readers) has short queues, and 3% of its renames are
absorbed. Its cost is each mount's own chain. Readers leave the bucket and the inode shared, and the
rename upgraded them one after the other. Requesting both at once took the simulated rate from 3,530
to 3,900 a second, and from 9,430 to 9,180 on 64 nodes, where the guessed inode is often stale. We
kept it. Real runs of that layout varied by a third, so they could not confirm it.

**Several mounts on each node** gain less: 16 nodes with 8 mounts went from 690 to about 2,600. Neither
of two changes explained it. Requesting only the shared mode for a lookup that is ahead of local
renames changed little (2,790). Offering a rename again after it had to give up its source's bucket
gave 3,150, and was not kept, because it needs a retry limit to rule out starvation.

## Checks

24,000 simulator seeds passed, with 103,000 absorbed renames. On 16 real nodes with readers, a run on
one name was verified through a node kill, a lock-server kill and a pause past the lease, and fsck
found the volume clean.

## The lookups of the target

The target rose to 5,000 a second, and 64 real nodes made 3,090 where the simulator made 5,455. [The time profile](where-the-time-goes.md) showed 6.6 lock waits and 4.2
revocations for each rename. The model had one lookup of the target. The kernel sends two: its dentry has the node's own last file, so the revalidation fails and it looks the name up again.
With that in the model, the simulator gave 2,905.

A turn is a shared grant to all waiting lookups and then one exclusive grant. Each lookup took a turn. The rename's request then just missed the exclusive grant that followed, and
so took two more. Now the lookup of a rename's target keeps the shared grant until the rename asks for the bucket.

`simulate-deliveries --request 100 --continuous --change-name --threads 1 --round-trip 300 --names 1`, second 2. The second column adds `--nodes 8 --threads 4 --readers 1 --names 16` with a round trip of 0.2 ms and a flush of 0.1.

| Each row adds to the one above | One name: renames/s; revocations for each | 16 names with readers |
| --- | --- | --- |
| Before | 2,905; 3.97 | 3,311 |
| Keep a revoked bucket until the rename, and then return the replaced inode unasked | 4,764; 1.25 | 3,355 |
| Also a bucket that is not revoked yet, if its grant had to wait | 4,788; 1.24 | 3,339 |
| Send the rename's request before the release | 4,340; 2.21 | 3,367 |
| **After such a wait, do not request the replaced inode with the bucket** | 6,082; 1.14 | 3,251 |
| The last row, with the request after the release | 4,820; 1.20 | 3,199 |

As merged, with no hold of an exclusive grant, it makes 5,960 and 3,260.

The last two changes gain only together. The last node to release used to be too late for its own turn, and its request then divided the queue of lookups. Once it is in time, no bucket is
revoked when the lookups end, so every rename asked for the inode that only one of them replaces. The cost is 2% with readers on 16 names.

On 64 real nodes, `bench/targets one-name` then made 4,683 and 4,650 a second, with a p99 of 21 ms. The 3,090 is from an earlier commit and another machine, so other changes share that gain. The target is missed by 7%.

Not built: answering the target's lookup without a lock, since the volume decides anyway. The kernel acts on that answer for `RENAME_NOREPLACE`, `RENAME_EXCHANGE`, sticky directories and mount
points, and the node recognizes a rename's lookup only by the order of requests. A wrong guess would then be a wrong answer. As built, it costs the other nodes 1 ms.
