# 250: EIO after a call has taken effect

**Found by** the [review of the verdicts](verdict-review.md), in the table of [restarts](../../docs/restarts.md#what-callers-see). Each case needs the node's process to die between a call's journal write and its reply.

**Verdict: open.** The error follows a change, ext4 has no such case while its callers live, and the kernel decides nothing. No data is lost, and no call reports a false success. No fix was built.

| Case | Cause | What would end it |
| --- | --- | --- |
| `fallocate` | It takes several transactions, and the next process does not know whether the journaled one was the last. A repetition could erase another node's later write | Record the reached offset with each change, as `write` does with its count, and continue from there. Zeroing a range must also record its pass |
| The created file has been freed | The reply needs the inode's attributes | Keep them with the request. The descriptor would then give ESTALE, as in [23](23-open-file-of-an-absent-node.md) |
| Another process has mounted with the node's id | It has reopened the journal, which overwrites the outcome of the earlier one | Keep several outcomes. Any bounded number leaves a remainder |

**Test.** `UnansweredCallTest.AllocationThatHasTakenEffectSucceeds` is the expected failure. The other two cases are known from the code, and have no test.
