# 251: a longer lease was forgotten when the lock server restarted

**Found by** an [independent review](../checks/one-flush-and-clock-mode.md) of [`clock_mode`](../clock-mode.md).

**Symptom.** A `continuous` node with a lease of 30 s was cut off. The block server and the lock server restarted with a lease of 1 s, and the lock server
then restarted once more. Another node's rename returned 1.5 s after the cut, and the first node still found the old name. With `stoppable`, the ping blocked that call.
Without the second restart, the rename correctly took 30.2 s. The manual says to unmount all nodes first, but one that is cut off is easily missed.

**Cause.** After a restart of the block server, a candidate took over at once and waited for the recorded lease afterwards. Its first write replaced that lease with its own,
so the end of the wait was only in its memory. 8ce94b6 does the same. Its pings hid that from calls.

**Fix.** If the record has a longer lease that a node may hold, the candidate waits before its first write, as it already did within one boot. The wait is no longer than before.
Storing the longer lease in `has_stale_leases` would also work, but changes the record.

**Test.** `LeaseChange.LongerLeaseIsAwaitedAcrossRestartsOfTheLockServer` failed without the fix. On real processes, the rename now returns after 33.0 s, and the other call blocks.
