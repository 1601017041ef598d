# 636: a user's writes into preallocated space fail at root's reserve

**Found by** an independent tester, who compared the result with ext4.

**Symptom.** On a volume that users had filled, scattered writes into a range from `posix_fallocate` gave ENOSPC with 5% of the volume free.

**Cause.** Each such write divides an extent. The reserve applied to the nodes of the extent tree as it does to data.

**Fix.** Any caller may take an extent node from the reserve. That also covers punched holes, and overwrites that add checksums to an older file. The mapped blocks bound the number of nodes, and users cannot map more.

**Test.** `RootReserveTest.UserWritesAllPreallocatedBlocks` fails at its eighth write without the fix. It also checks that data blocks and directory pages are still refused.

**Cost.** Users' extent trees could take the reserve, at worst all of it, until such writes needed no node any more ([855](855-extent-nodes-exhaust-the-reserve.md)).
