# 183: `sendfile` beside a `link` into the root stalls for 12 s

**Found by** an independent tester of the fixes of the kernel's permissions and sizes. 55789ad has it too.

**Symptom.** One node sent a file with `sendfile`, linked it into the mount's root, and remounted continuously. Two others truncated and extended the file.
All those calls stalled for 12 s. None stalled in a subdirectory, or without the remounts.

**Cause,** by reading. A remount drops the dentry of the control directory, as memory pressure would. Its next lookup needs the root's `i_rwsem`, as in
[178](178-helper-waits-for-root-lock.md). `link` holds that and waits for an update of the size, which waits for a page, whose fill waits for the lookup until a timeout.

**Open.** No fix was tried. `read_kernel_size` could open the file by its handle, as the helpers of 178 do.
`ControlDirectoryTest.LinkInTheRootCausesNoTimeoutOfASizeUpdate` is the expected failure, and showed it in 30 of 30 runs.
