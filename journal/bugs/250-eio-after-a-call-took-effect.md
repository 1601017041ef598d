# 250: EIO after a call has taken effect

**Found by** the [review of the verdicts](verdict-review.md), in the table of [restarts](../../docs/restarts.md#what-callers-see). Each case needs the node's process to die between a call's journal write and its reply.

**Verdict: fixed,** with a limit for the third case. The error followed a change, and ext4 has no such case while its callers live.

| Case | Cause | Fix |
| --- | --- | --- |
| `fallocate` | It takes several transactions, and the next process did not know whether the journaled one was the last. A repetition could erase another node's later write | Each change records how far it has advanced, as a `write` does. The next process runs only the rest of the range |
| The created file has been freed | The reply needs the inode's attributes | The next process derives the type and the owner from the request. The descriptor gives ESTALE, as in [23](23-open-file-of-an-absent-node.md) |
| Another process has mounted with the node's id | It has reopened the journal, which overwrote the outcome of the earlier one | The header keeps the outcomes of the last 16 journals that another process has replaced |

**`fallocate`.** No pass number is needed. `ZERO_RANGE` first allocates its range, and a long call allocates most of it in killable steps.
Neither changes the content or the size, so both may run again and count as no progress.

**The freed file needed a second fix.** After CREATE, the kernel sends GETATTR from the same `open`. ESTALE there makes it restart the call, which
created the file a second time: a repetition, and worse than the EIO. A fence or a crash between the two requests had that effect before, too.
The node's record now names the creating thread until that GETATTR has been answered, and a freed file gives it a link count of 0.

**The third case also ended a node that was only fenced:** it exited as if it had crashed. It now reads the same list. A rejoin or restart of one mount adds no entry.

**Limit, and why some limit must remain.** A mount that has lost its admission with a write in flight needs one fact: where the replay of its journal ended. The write has or has not
arrived, and nothing on the node tells which. Later changes can erase every trace of it from the files. The cluster cannot tell a paused mount from a destroyed one, so it never learns
that the fact is no longer needed. After n such mounts with one id, the slot must thus distinguish 2<sup>n</sup> histories, which no fixed space does. The alternatives are space that grows with each
crash for ever, or refusing an id after n crashes until machines return that may no longer exist. So the 17th other mount displaces the outcome, and the call gives EIO, which claims neither result.

**Tests.** The seven cases of `UnansweredCallTest` fail without the fixes. `JournalTest.OutcomeOutlastsSixteenOtherProcesses` shows the limit.
