# 161 and 166: a restart failed the overwrites of hidden callers

**Found by** two independent testers.

**Symptom.** When a node's process was killed, a write in the middle of a file gave EINTR if it came from io_uring or another PID namespace. So did `ftruncate`. Nothing raced.

**Cause.** The next process did not know the kernel's size, so any offset could be that of an append.

**Fix.** The bounds of the sizes that the kernel may have used are kept in the memory that outlives the process.

**Test.** `MissedSizeTest.IoUringWriteKeepsItsOffsetInARestart` failed 5 of 5 runs on 55789ad.

**Cost.** 16 bytes for each kernel inode, and a table lookup for each write.

**Not chosen.** Reading the kernel's size after the restart needs no record. But a store may have raised it since the kernel chose an append's offset, and that append would then overwrite data.

**Wrong guess.** In the first version, each overwrite after the restart lowered the bounds to its own end. The script of 161 still failed 1 of 6 runs, and that of 166 passed.
