# 131: a remote truncation alone gave `sendfile` zeros after a stall

**Found by** an independent tester of the clients.

**Symptom.** One node truncated and rewrote a file while another copied it. Up to 4 of 6,594 copies had zeros, each after 1 or 2 s; between two mounts of one node, 8 of 6,369.

**Cause.** Not confirmed. The delay equals the timeout for the kernel's inode lock.

**Fix.** It was treated together with [123](123-zeros-during-local-truncation.md), whose entry has the fix, the tests, the cost and what is open.
The three original cases then gave no zeros in about 16,800 copies. That is too few to exclude the rarest, which showed in about 1 of 35,000.
