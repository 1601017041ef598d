# 665: four calls do not end the buffering of a file

**Found by** an independent tester, as a lead. The preloaded rename was found by reading the code.

**Symptom.** With `buffered_writes`, later writes were still buffered after `F_GETLK` or `fstatfs` on the descriptor, or after an exclusive put or preloaded rename onto the file's name.

**Cause.** The load of an inode ends its buffering. These calls load none, and no lookup of the kernel precedes an ioctl.

**Fix.** The first two finish the buffer, and the others load the inode before they report EEXIST. The manual no longer says "any other call": `lseek` to an offset and `fcntl(F_GETFL)` never reach the node.

**Test.** `BufferedWriteTest.NoWriteIsBufferedAfterACallThatNeedsDurability`.

**Cost.** An exclusive put or rename that fails takes the existing file's lock.
