# 201: a lock query gives the wrong `l_pid`

**Found by** an independent tester, in a comparison with ext4.

**Symptom.** `F_GETLK` should give -1 as the holder of an open file description lock, and gives the process that set it, or 0 on another node.
From the source, `F_OFD_GETLK` gives -1 for a process's lock too. The type and the range are right.

**Cause.** `locks_translate_pid` (`fs/locks.c`) returns -1 if the lock has `FL_OFDLCK`. A local filesystem copies the flags of the conflicting lock. With FUSE they stay those of the query.

**Open: FUSE allows no fix.** In Linux 6.1.197, 6.12.124 and upstream commit 637315cb400e, `convert_fuse_file_lock` (`fs/fuse/file.c`) takes only
the type, the range and the process ID from the reply. It passes the last through `find_pid_ns`, which gives 0 for anything but a live process.
`fuse_lk_fill` marks neither a lock nor a query as that of a description, so failing these queries would fail all that find a lock.

**Test.** The expected failure `KernelInodeTest.LockQueryReportsNoProcessForADescriptionLock`.

**Failed attempts and wrong guesses.** With -1 in the node's reply, the caller got 0 on Linux 7.3.

## Verdict: a limit

`CallLimitTest.LockQueryHasTheRightRangeButTheProcessIdOfItsOwnKind` replaces the expected failure. It also confirms the -1 of `F_OFD_GETLK`.
