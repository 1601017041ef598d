# 79: a remote `chmod` was ignored while the file was being written

**Found by** an independent tester of the clients.

**Symptom.** No fault. A process wrote a file in a loop, and another node's `chmod` returned. About 65% of later opens on the
writer's node followed the old mode. Any user could get a wrong EACCES. A user with any capability read root's 0600 file,
as did every user if the node had its own PID namespace.

**Cause.** Each WRITE advances the kernel inode's `attr_version`, so the kernel discarded the attributes of LOOKUP and
GETATTR again and again. The node's own check knew the mode, but yields to the kernel's for callers whose rights it cannot see.

**Fix.** The node remembers the mode and owner that it last sent. If a lookup finds others for an open file, it first has
the kernel take them by the SETATTR that already updates sizes, whose reply is never discarded. If that fails or times out, the node's check does not yield.

**Test.** `RemoteChmodTest.IsSeenWhileTheFileIsBeingWritten` had 49 wrong answers in 200 calls before. The tester's script passes in its three variants.

**Cost.** The first lookup after such a change waits for the file's current write.

**Not chosen.** Giving the file a new node ID needs no wait, but detaches mounts on it and its inotify watches. Yielding only for
`CAP_DAC_OVERRIDE` would have left the wrong EACCES, and any user has that capability in a user namespace.

**A bug of the fix.** At first the node's check stopped yielding as soon as any reply had a new mode. An independent tester's backup user with
`CAP_DAC_READ_SEARCH` then got EACCES in 409 of 985 opens under repeated `chmod`, and always on a read-only mount, which refuses the SETATTR.
Test: `RemoteChmodTest.CapabilityOverridesEveryModeOfAnOpenFile`.
