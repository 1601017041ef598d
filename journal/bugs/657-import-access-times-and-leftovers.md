# 657: `import` loses access times, and leaves a temporary file

**Found by** independent testers.

**Symptom.** Directories had the time of the import as their access time. The temporary file of an interrupted run stayed if its source had since become small.

**Cause.** The walk for the estimate listed each directory before the import had read its times. Only a new copy by the same route removed a leftover.

**Fix.** Each listing and read has `O_NOATIME`, so no run or share changes a time that another will copy. An NFS server ignores that flag. A run lists each existing directory of the destination, and removes the
temporary files. It recognizes them by a checksum in their name, and keeps a name that the source has too. The manual's `rsync` step removes those of earlier releases.

**Test.** `ImportTest.AccessTimesAndHolesAreKeptAndVerified`, `NextRunRemovesOnlyTemporaryFilesOfImports`.

**Cost.** One listing of each directory that exists.
