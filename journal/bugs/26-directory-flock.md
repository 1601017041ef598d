# 26: two nodes hold one directory's flock

**Found by** an independent audit of the documents.

**Symptom.** Both exclusive locks succeed.

**Cause.** The kernel sends no lock request for a FUSE directory.

**Open: FUSE allows no fix.** `fuse_dir_operations` (`fs/fuse/dir.c`) has no `flock` member in Linux 6.1.197, 6.12.124 or upstream
commit b2128290c299. The test shows the same behaviour on 7.3.

The node cannot make the call fail either. In 6.1 and 6.12, the system call (`fs/locks.c`) checks the command, the descriptor's access mode
and `security_file_lock`, and without that member calls `locks_lock_file_wait`. No step enters FUSE. What remains is
to refuse OPENDIR, which ends listings, or to hold a conflicting lock on every open directory, which blocks an uncontended `flock` forever.

**Expected failure.** `DirectoryFlockTest.ExcludesAnotherNode`.

## Verdict: a limit

`CallLimitTest.DirectoryFlockExcludesOnlyItsOwnMount` replaces the expected failure. The deciding code is the `flock` system call in
`fs/locks.c` of Linux 6.1 and 6.12, cited above.
