# 955: after a restart, the kernel had an old size while the node already served calls

**Found by** an independent tester of the fix of [749](749-slow-node-after-a-restart.md).

**Symptom.** Another node appended to a file while this node's process was being replaced. With 5,000 open files, `sendfile`, `copy_file_range` and `FIONREAD` missed that append for up to 4.8 s after other calls had resumed.

**Cause.** Those calls use the kernel's size without a request. The file waited for its turn among the updates of all open files, which the fix of 749 had spread over more time for some of them.

**Fix.** Before the new process serves a request, it reads the inode of each open file, 256 at a time, and compares it with the sizes that the earlier process has recorded.
It raises the size of each grown file by a store, which needs no request. A file that may have shrunk starts its update at once.

**Test.** `SizeUpdateRestartTest.FilesThatGrewDuringARestartHaveTheirSizeAtTheFirstCall`. The original case copies all 1,000 bytes of each file in all three rounds.

**Cost.** The first call after a restart waits for one read of each open file's inode.

**Failed attempt.** Waiting for all reads without a limit made the whole node wait for the recovery of a second failed node that held one of those inodes. The wait now ends after 2 s without any progress.
`RestartTest.OnlyACallThatRanInEachCrashedProcessGivesEagain` showed that. It also took the repeated INIT for the inherited call, and so killed processes that had not yet run it; it now waits for the second request.

**Open.** The kernel's copy of the owner still waits for the file's turn, so the new owner's `fchmod` can give EPERM: `FilesThatChangedTheirOwnerDuringARestartHaveItAtTheFirstCall` is an expected failure. No fix of that was tried. Beyond those 2 s, a file whose inode a failed node holds keeps its old size until that node's recovery. Only a request can lower a size, so `FIONREAD` can show a truncated file's old size until that update, among the first requests, has been served.
