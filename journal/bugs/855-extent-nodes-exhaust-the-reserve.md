# 855: A user's extent nodes can use up root's reserve

Open. The fix of [636](636-reserve-fails-preallocated-writes.md) caused it.

**Found by** an independent tester who read that fix.

**Symptom.** A user filled a volume with preallocated files of 60 KiB, and wrote every second block. Nothing stayed free, root's write got ENOSPC, and so did 1,500 to 2,200 of the user's 27,000 writes.

**Cause.** Such a file needs one node for 15 blocks, which is 6.7%, and the reserve is 5%.

**Why the fix stays.** Without it, 10,557 of those writes failed, and so does an ordinary scattered write as soon as users have filled the volume. This bug needs most of the volume in such files.

**Next.** Let users' nodes take half of the reserve. That keeps root's part, and still leaves the user's ENOSPC. Only space that `fallocate` sets aside for the nodes would end both.

**Test.** `RootReserveTest.ExtentNodesOfUsersLeaveSpaceForRoot` is an expected failure.
