# 183: `sendfile` beside a `link` into the root stalls for 12 s

**Found by** an independent tester of the fixes of the kernel's permissions and sizes. 55789ad has it too.

**Symptom.** One node sent a file with `sendfile`, linked it into the mount's root, and remounted continuously. Two others truncated and extended the file.
All those calls stalled for 12 s. None stalled in a subdirectory, or without the remounts.

**Cause,** by reading. A remount drops the dentry of the control directory, as memory pressure would. Its next lookup needs the root's `i_rwsem`, as in
[178](178-helper-waits-for-root-lock.md). `link` holds that and waits for an update of the size, which waits for a page, whose fill waits for the lookup until a timeout.

**Fix.** Every update and read of the kernel's size opens the file by its handle, as the helpers of 178 do.

**Test.** `KernelLockCycleTest.SendfileBesideALinkInTheRootCausesNoTimeout` is the former expected failure, and no longer accepts EINTR. It failed on a62285d.
So did `RemoteTruncationDoesNotWaitForTheRootLock`, which needs no race.

**Cost.** Each of those calls opens the root instead of making two lookups. It was not measured.

**Still open.** A node without `CAP_DAC_READ_SEARCH` cannot open a handle, and keeps the path and the stall
(`ControlDirectoryTest.RootLockDoesNotBlockANodeThatCannotOpenHandles`). A permanent descriptor of the control directory would make `umount` fail.
The original load stalled such a node in 1 of 40 runs, against 3 of 10 on a62285d.

**Independent check.** `RemoteTruncationDoesNotWaitForTheRootLock` fails on a62285d. Sizes stayed right on read-only mounts, on a bind mount whose original was detached, and without
`CAP_DAC_READ_SEARCH`. Each update now shows to inotify as an open and a close of the root. A remote truncation also gave `IN_MODIFY` in the file's directory. a62285d reported neither.

**Closed.** A node now has `CAP_DAC_READ_SEARCH` or refuses to mount, so the control directory [is deleted](../../experiments/unprivileged_size_channel/README.md).
