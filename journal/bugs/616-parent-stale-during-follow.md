# 616: `..` gave the old parent after a rename had returned

**Found by** an independent tester of restarts, without any fault.

**Symptom.** While a mount renamed directories of its own, `..` of a directory that another node had moved was sometimes the old parent.

**Cause.** The table changed at the reply to the helper's RENAME. The kernel moves the dentry only when that thread runs again, and walks passed meanwhile. A caller's own rename had the same gap,
in which other nodes already saw the new name.

**Fix.** `KernelNode::moving_thread_id` names the thread until it has run. No walk passes the directory before.

**Test.** `CrashPointTest.ParentIsNewOnceTheHelperHasItsReply` and `ParentIsNewOnceALocalRenameHasItsReply` keep the CPU from that thread. Both fail on 502501e2. The original case found no wrong parent in 98,256 calls during 1,742 moves.

**Cost.** After a local rename of a directory to another parent, the node polls procfs until the caller sleeps or has used 5 ms of CPU time. Other threads' walks through that directory wait as long.

**Failed attempts and wrong guesses.** Changing the table later was rejected on reading: a local rename can follow before the node notices the helper's return.
