# Pings that share packets

**The goal, 80% of `continuous` on 64 separate machines, was missed: it is about 60%.** The array's packets for a delivery fell from 4.7 to 2.7. One machine gains nothing.

## Problem

[On 64 separate machines](time-on-separate-machines.md), `stoppable` made 7,849 deliveries a second against 20,820, with 4.5 packets at the array against 1.1.

A delivery into `hot/tmp` and `hot/new` waits for 13 round trips in a row: three pings for the walk of `open`, two records, a ping for `fsync`, six for the two walks of `rename`, and a record.
With `continuous` it waits for three. Pings were shared already, but badly:

- The first caller to return took a ping for itself, and the others waited for that and for the next. Two threads sufficed to make most pings cost two round trips.
- Pings scattered the callers, so that fewer shared a record: 0.9 to 1.3 records for a delivery instead of 0.4 to 0.6.

`simulate-deliveries` had no path walks. With them, a cost for the array's bytes and one CPU for each node, it reproduces the old result within 6%. The tables below use 16 nodes, and four times the array's costs:

```sh
build/simulate-deliveries --nodes 16 --mounts-per-node 8 --threads 2 --round-trip 2000 --array-packet 64 --array-byte 12 \
  --request 50 --one-cpu --path-depth 3 --host-part node --change-name --duration 4 --counters
```

## Options

`experiments/shared_pings` has these. Sends are those of all processes.

| In simulated time | Deliveries/s | For each: pings; records; sends |
| --- | --- | --- |
| `continuous` | 5,515 | 0; 0.58; 2.1 |
| `stoppable`, before | 2,052 | 1.50; 1.28; 6.9 |
| A ping waits for the [pacer's delay](commit-pacing.md), as a record does, and a record replaces it | 1,776 | 2.06; 1.29; 7.9 |
| The same with a fixed delay of 2 ms; of 3 ms | 3,422; 2,999 | 0.06; 0.80; 2.8 |
| Both wait until no caller has arrived for 0.2 ms | 2,617 | 1.00; 1.02; 5.2 |
| Batches of pings only: one in flight, and the next waits for the returning callers | 2,535 | 0.98; 1.12; 5.4 |
| Records join the batches, beside the ping | 3,259 | 1.09; 0.73; 4.0 |
| **A record replaces the ping** | 4,018 | 0.11; 0.76; 2.7 |
| The same with two batches in flight | 3,349 | 0.64; 0.78; 3.9 |
| A record skips a batch if few callers need it | 3,684 to 3,892 | 0.4 to 0.7; 0.4 to 0.6; 3.1 |
| Batches with `continuous` | 6,649 | 0; 0.43; 1.6 |

The first plan was the pacer's delay, and it lost: that delay needs a standing queue, which each of 13 round trips then pays.

The last row gains 20% on a saturated array and loses up to 39% on another, so it needs a sign of saturation that has no pings to go by. It was not built, which favors the percentages here.

## When to batch

Batches cost latency, because a record's flush delays every caller, and a wait for callers needs a timer.

| Simulated, 4 nodes, an array without costs | Before | Batches of pings | With records |
| --- | --- | --- | --- |
| One thread, a round trip of 2 ms | 132 | 133 | 133 |
| Two threads | 193 | 248 | 248 |
| 8 mounts of 2 threads | 1,311 | 1,565 | 1,251 |
| The same, 1.2 ms | 2,052 | 2,263 | 1,599 |
| The same, 0.6 ms | 3,631 | 3,482 | Not chosen |
| The same, 0.2 ms, forced | 5,001 | | 2,366 |
| 200 deliveries a second offered, 2 ms: p50 | 44 ms | 32 ms | 32 ms |

A first version batched whenever recent pings took 0.4 ms. That lost on one machine, where a ping waits for a CPU or for the owner record. 64 bound nodes of 8 mounts on 32 idle vCPUs, with host names and without profile-guided optimization, in alternating runs:

| Deliveries/s | Image file | Raw device |
| --- | --- | --- |
| No batches | 23,776; 25,017; 25,536 | 15,800; 19,492; 17,899 |
| The first version | 23,604; 23,002; 25,257 | 13,762; 17,436; 15,793 |
| Always batches of pings, with long waits | 22,798; 22,166; 23,020 | |
| Batches with records whenever the pacer has seen a queue | 16,163; 17,007; 16,713 | 13,912; 15,562; 11,912 |

So the rules are:

- **Pings are batched** if the session's quickest one took 0.5 ms, or the array is saturated. Otherwise nothing has changed. The final rule was not timed on 64 nodes of one machine.
- **The array is saturated** once all pings of 30 ms have queued for 1 ms, and take two thirds as long as a record. Batches remove that queue, so the state lasts for 5 s. All nodes see one queue, and so leave the state together.
  1f51a6a5 needed only one such sample, which the callers of one slow ping gave. With 12 nodes and a raw device on four CPUs, records then confirmed 2.2 calls for each delivery, and now none.
  A stricter rule lets the first nodes shorten the queue before the others have entered. On 64 simulated nodes, 30 ms make 17,326 deliveries a second, 100 ms 15,057, and 100 ms of 2 ms 13,290.
- **Records join** on a saturated array, if four callers need confirmations and a record takes at most two pings' time. After twice its usual latency a ping replaces the record, so a stalled disk stalls no query.

## Proof

`src/journal/confirmation_batcher.h` has it. The proof by a write is made in the journal, and not in the block client, so that only one kind of write can count: a record that was still open when the batch started.
The block server treated every durable write as proof of its ownership. A batch that only releases blocks need not write the device, and now waits for the owner record. No node sends a durable one.

| Wrong proof | Planted bug | Test that detects it |
| --- | --- | --- |
| The batch in flight | `kConfirmBySentBatch` | `NoCallThatBeginsAfterAFenceIsConfirmed`: a fence at 160 moments, beside flushes, plain writes and a write of the next admission |
| A record that was sent before the call | `kConfirmByEarlierRecord` | `RecordInFlightConfirmsNoLaterCall`. The sweep above missed it, because another request's ESTALE always arrived first |
| A flush, a plain write or a release, at a replaced server | `kConfirmByAnyWriteOrFlush` | `ReplacedServerTest` |

Another admission has no planted bug, because a batcher cannot name another session's journal.

## Separate machines

The simulator predicted 17,200 deliveries a second on 64 nodes, or 75% of the 22,876 of `continuous`. It has no real scheduler, tunnel or disk, and one machine cannot delay packets. **Do 64 nodes on separate machines reach 80%?**
The array saturates only at that size, so the cluster was that of the earlier runs: 64 machines of one vCPU, three of 2 for the lock servers, and one of 8 for the array.

1f51a6a5 alternated with 502501e2, each with its own image file and a 1 ms flush. The later change of the saturation rule has not run there. Every delivery was verified.

```sh
HOST_NAMES=1 WARMUP=5 DURATION=8 RUN_COUNT=1 ALL_COUNTERS=1 DIRECTORY=$NAME bench/separate-machines $ID 64 $NAME mounts
```

The hosts were overloaded, and the rates follow the steal time of the array's machine, which is in parentheses. That machine had 56% in the first two rounds, and was then replaced.

| Deliveries/s | 502501e2, `stoppable` | New, `stoppable` | 502501e2, `continuous` | New, `continuous` |
| --- | --- | --- | --- | --- |
| Round 1 | 9,768 | 10,424 | 23,316 | 10,073 |
| 2 | 3,414 | 8,938 | 12,162 | 11,630 |
| 3 | 9,325 (26%) | 13,019 (14%) | 22,321 (35%) | 27,816 (8%) |
| 4 | 9,848 (21%) | 8,730 (42%) | 17,854 (44%) | 14,915 (50%) |
| 5 | 5,759 (50%) | 11,127 (33%) | 20,584 (22%) | 18,050 (41%) |
| Median of 3 to 5 | 9,325 | 11,127 | 20,584 | 18,050 |
| Packets at the array | 4.7 to 5.4 | 2.6 to 3.1 | 1.1 to 1.2 | 1.1 to 1.2 |
| Pings; records | 1.05; 0.9 | 0.3; 0.8 | 0; 0.4 | 0; 0.4 |
| The limit for those packets | 10,000 to 12,000 | 16,000 to 19,000 | 29,000 to 35,000 | The same |

The limits are from echoes at the second array: 31,947 and 27,305 a second of 64 bytes, and 11,267 and 9,364 of 32 KiB. That is 31 to 37 µs for a request and its reply, and about 2 ns for each of a delivery's 6,500 bytes.

The ranges of the two `stoppable` columns overlap, so only the packets are a firm result. In rounds 3 to 5, the new code made 47, 59 and 62% of its own `continuous`, and the old 42, 55 and 28%.

| The new code, in further runs | `stoppable`; its packets | `continuous` |
| --- | --- | --- |
| Batches of pings only | 7,293 (44%); 4.9 | |
| Records always join | 5,297 and 7,923, both with over 50%; 2.8 and 2.5 | |
| `--directory-descriptors`, which leaves 4 pings | 19,347 (26%) and 14,641 (36%); 1.6 | 27,228 (21%) and 23,425 (23%) |
| 4 threads for each mount | 16,296 (30%); 1.6 | 33,068 (11%) |

## What stands in the way

**The 13 round trips.** A batch already holds nearly all of a node's 16 callers: 0.88 batches for a delivery against a least of 0.81. In the best run each took 5.35 ms, of which the idle network has 2.2 and the flush 1,
and the array was not saturated. 80% of that round's `continuous` allows 3.5 ms for each. At the array's limit, even perfect batches cost 0.81 exchanges against 0.36 records, which gives 62%.
The simulator's 75% came from quicker round trips, and from a slower `continuous`.

Only fewer pings can change that, and no sound way was found beyond [those already rejected](inherited-confirmation.md#what-remains):

| Idea | Why it proves nothing |
| --- | --- |
| The second walk of `rename` has its own return address in the stack | The first path can be on another filesystem |
| Equal registers, and an equal absolute path in the caller's memory | A bind mount or `/proc/self/fd` can change between two calls |
| Only directories that some call has ended at can start a walk | `open("D/.", O_PATH)` looks like any other walk |
| No ping for `fsync` | It must notice a lost file lock, and another node's buffered writes |

A fifth of the array's packets are home writes, checkpoints and reads, which could travel with the batches. That would help both modes alike, and was not built.
