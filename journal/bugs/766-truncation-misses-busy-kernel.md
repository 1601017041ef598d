# 766: A truncation returned while another kernel had the old size

**Found by** reading, in [111](111-attribute-change-stalls-appends.md). An independent tester reproduced it.

**Symptom.** After one node's `ftruncate` had returned, `FIONREAD` on another gave the old size, while that node ran `fallocate`, or a write that waited in a page fault.

**Cause.** Only a request under `i_rwsem` can lower the kernel's size. Each `fallocate` counted as a change that may be waiting for the truncating node's kernel, so the truncation did not wait for it at all.
For any other holder it waits 1 s.

**Fix.** An allocation counts as such a change only from the first transaction that changes the size or the content. Until then it takes no page cache lock and waits for no kernel, so the truncation waits for it without a timeout.
Growth does not wait, because a store needs no `i_rwsem`.

**Test.** The first two tests of `BusyKernelTruncationTest` fail without the fix. The third covers the cycle.

**Cost.** A truncation waits for another node's whole allocation, as on ext4.

**Limit.** The size stays old until the end of a concurrent call that changes the size or the content itself, or that holds `i_rwsem` in a page fault for over 1 s.
`BusyKernelTruncationTest.ReachesTheKernelAfterAWriteInAPageFault` checks that `stat` is right meanwhile, and the kernel's size afterwards. It replaces the expected failure.

**Failed attempt.** The timeout in `KernelSize::update_size` was removed. On each of two nodes, eight processes then used two files for 15 s: truncations, writes from a new private mapping of the same or the other file,
`link`, `fchown` and `lseek`. In one of three runs all 16 hung until they were killed 30 s later. On each node, a write that held one file's `i_rwsem` waited for a page of the other file or for its reply.
The longest call of the other two runs took 5 and 8 s. With the timeout it took 3.7 to 4.1 s, and 2.9 s in one run of 502501e2.

**Why it stays.** `FIONREAD` reads `i_size` without a request (`do_vfs_ioctl` in `fs/ioctl.c`). `fuse_direct_write_iter` takes `i_rwsem` before it faults in the caller's pages and sends anything, so the node does not know
that thread, and cannot tell its fault from one that waits for the truncation. The kernel would also take a lower size from a GETATTR reply. But `fuse_change_attributes` then calls `truncate_pagecache`, at a time that the node
never learns, which can zero [newer cached data](../kernel-size.md). Both remedies would replace an old count by something worse: a deadlock of two nodes, or wrong data.
