# 655: `import` copies no file that has an attribute of the source's filesystem

**Found by** an independent tester.

**Symptom.** Each file of a compressed btrfs directory failed with EOPNOTSUPP, and its directory kept mode 0700.

**Cause.** The import set every attribute that the source listed, also `btrfs.compression`. An NFSv4 client lists `system.nfs4_acl` for every file.

**Fix.** It copies and compares only the namespaces `user`, `trusted` and `security`, and the POSIX ACLs. Each run prints the other names with their counts.
An NFSv4 ACL with a named principal or an inheritable entry is an error of its file, which is still copied. An error for every NFSv4 ACL would hide those among millions of trivial ones.

**Test.** `ForeignXattrTest` replaces `listxattr` and `getxattr`. The tester's script passes on real btrfs. No real NFS server was tried.

**Cost.** One more `listxattr` of each source entry.
