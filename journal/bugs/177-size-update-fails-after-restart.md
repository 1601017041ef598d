# 177: an update of the kernel's size failed after a restart

**Found by** an independent tester of restarts, from a warning that another tester had seen.

**Symptom.** The node process was killed while another node truncated its open files. The next process logged "cannot update the kernel's file sizes ... No such file or directory", after 3 of 3 kills. One of 4,457 later truncations returned while this kernel still had the old size.

**Cause.** The control directory has the same node ID in every process, so the kernel keeps the dentries of interrupted updates. The next process numbered its entries from 1 again. The revalidation of an old dentry used up the entry, which answers only one lookup, and the lookup that followed failed.

**Fix.** The numbers start at random.

**Test.** `SizeUpdateRestartTest.InterruptedUpdatesMakeNoLaterUpdateFail` failed 4 of 4 runs without the fix, and passed 32 of 32 with it. The original case gives no warning and no old size.

**Wrong guess.** Kills during the updates that follow a restart showed nothing. Both processes then probably give each file the same number.
