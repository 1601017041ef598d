# 26: two nodes hold one directory's flock

**Found by** an independent audit of the documents.

**Symptom.** Both exclusive locks succeed.

**Cause.** The kernel sends no lock request for a FUSE directory.

**Open.** No fix has been attempted.

**Expected failure.** `DirectoryFlockTest.ExcludesAnotherNode`.
