# A chain of lock waiters stopped the cluster

## Found by

An independent tester of the locks.

## Symptom

One unprivileged user started 1,000 processes, each of which held one byte of a file and waited for its
predecessor's. A planned restart of a lock server then fenced every node, and unrelated deliveries stalled
for 12.6 s.

## Cause

Each step of the deadlock search scanned all holders and all requests of the file. A shard that had moved
repeated the search for every waiter, in one turn of the event loop. That is cubic work on the thread that
also renews leases. Each unlock likewise compared every waiter with every holder.

## Fix

- The held ranges of a file are in interval trees (`lock/segment_index.h`). Finding a conflict takes
  logarithmic time, and one search visits each range and each waiter at most once.
- Searches run in a background task, one for each turn of the event loop, in arrival order within a file.
  The request that closes a cycle is still the one that gets EDEADLK.
- An unlock examines only the waiters whose range it overlaps, and a cancelled wait examines none.
- A connection lets the event loop poll the network after every 32 file lock frames.

## Test

`ServerFileLocksTest` bounds the comparisons in one turn of the event loop. Without the fix, a chain of 500
waiters took 62,750,250 against a bound of 50,000, and three groups of 500 shared holders took 376,751,000.
A third test compares 1,000 random cases with an exhaustive search.

The original case now gives no fence, and a longest stall of 1.1 s on a heavily loaded machine.

## Cost

One tree node for each held range on the lock server. The searches for a chain of N waiters still take
N²/2 steps in all, so EDEADLK on that file can be late.

## Failed attempts and wrong guesses

None was built. Linux follows one blocker for each waiter, for ten steps. That was rejected because it misses
cycles that the documents promise to detect.

## Independent check

The original case gave no fence, and a longest stall of 0.1 s.
