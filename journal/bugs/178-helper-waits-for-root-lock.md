# 178: `unlink` of an open file in the root hung after a remote `chmod`

**Found by** an independent tester of the fixes of [110](110-permission-check-uses-old-mode.md) and 155, which caused it.

**Symptom.** A file in the mount's root was open on one node, and another node changed its mode. Its `unlink` on the first node then never returned.
55789ad took 1 s. `lseek(SEEK_END)` beside a `link` into the root hung too, during remote truncations and remounts.

**Cause.** Both requests waited without a limit for a helper thread, which reached the file through the control directory in the root.
Unless that directory's dentry is cached, its lookup takes the root's `i_rwsem`. `unlink` held that lock, and `link` held it while it waited for `lseek`.

**Fix.** These helpers open the file by its handle, which takes no kernel lock.

**Test.** `KernelLockCycleTest.UnlinkOfAnOpenFileInTheRootFollowsARemoteChmod` and `SeekBesideALinkInTheRootFollowsRemoteTruncations` hung without the fix.
Each passed 32 of 32 runs with it, and one on Linux 6.1 and 6.12. The original cases pass.

**Cost.** The helper also opens the root. A node without `CAP_DAC_READ_SEARCH` still uses the path, and replies without the update if the open takes 1 s.
The original `unlink` took 1.0 s on such a node. That fallback has no test.
