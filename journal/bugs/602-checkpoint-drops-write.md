# 602: A checkpoint dropped an acknowledged write

**Found by** an independent tester, who read the cache and then preempted the block server's event loops.

**Symptom.** After a kill of the block server, files that had been synced and renamed gave EIO. A snapshot taken after such a checkpoint lacks the block too, without any kill, since it has the same two files.

**Cause.** A write appends to the log and then queues its block, both under the shard's lock. To save locks, the checkpoint skipped each shard whose flag showed an empty queue.
If the writer was preempted between its two steps, another thread committed its record, and the checkpoint moved the tail past it without writing the block.

**Fix.** A checkpoint locks every shard. Only a commit without a log still uses the flags: it owes durability only to writes that have returned, and those have set their flag.
Each page remembers the log's head before its first unwritten record, and a checkpoint asserts that none precedes the new tail. The assertion is in release builds, because an abort keeps the log.

Setting the flag before the append would also work. It would keep a lock-free argument on the path that frees the only durable copy.

## The other values that are read without a lock

| Value | Why a stale read is harmless |
| --- | --- |
| `queued_count_`, `is_exhausted_`, `open_bytes_`, `Sweep::taken_count` | They only pace. The slices are taken under a lock |
| `WrittenAreas` | Set before the write returns, and never cleared |
| The log's head | Rises only after the group is durable. An old value frees less |
| The log's tail | Rises only after the header is durable. An old value reports a full ring |
| `completed_sync_count_` | Rises after the sync. A streamed write reads it after its own sync has ended |
| `succeeded_number_`, `next_commit_number_` | An old first one makes the caller wait. Requests read the second under the mutex |
| `has_delayed_request_` | Cleared before the commit takes its records, so a write that still sees it set is in that commit |
| `has_sync_failed_` | Set after its error is stored, and before the failed call returns |
| `unbacked_block_count_` | Never falls, so after the replay of a long log a full filesystem gives ENOSPC to a node without an allocated journal. It errs toward refusing, and is unchanged |

**Test.** `PreemptionTest` runs five writers in both durability modes, and compares the state after kills, power losses and snapshots with what was committed.
In the build with planted bugs, seeded delays precede each lock, unlock, append, commit and step of a checkpoint. `planted.Preemption` found the planted bug in 0.3 s.
The delays are seeded, but the kernel's scheduling is not, so a run does not repeat exactly.
Its first version failed once under load, with a log that did not fit its image: the in-memory file ignored the write gate, so the snapshot had held nothing.

**Cost.** Each checkpoint takes up to 2,048 locks twice, and reads every page's descriptor once. A descriptor has 8 more bytes.
