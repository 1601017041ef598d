# 209: Ctrl-C unmounted a volume below an automounted filesystem

**Found by** an independent tester of the fixes of restarts and mount helpers.

**Symptom.** On a plain directory of a filesystem with `x-systemd.automount`, SIGINT or SIGTERM to the process group of `mount`'s caller later unmounted the volume.

**Cause.** The fix of [186](186-automount-never-mounts.md) keeps the node in that group on autofs. `findmnt --types autofs --target` also matched the autofs mount that the parent's filesystem covers.

**Fix.** Only the topmost mount counts.

**Test.** `AutomountTest.NodeBelowAnAutomountedParentLeavesTheProcessGroup` needs a kernel with autofs. In a guest on Linux 6.1, it failed without the fix and passes with it.

**Cost.** None.

**Failed attempts and wrong guesses.** None. `--mountpoint` was not used, because the directory of an indirect map is not the root of its autofs mount.

**Independent check,** without autofs: the node left its caller's process group in 11 of 11 mounts.
