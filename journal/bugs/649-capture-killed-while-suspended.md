# 649: The snapshot's timeout killed `lvcreate` while the volume was suspended

**Found by** an independent tester, with LVM in an emulated guest. The block server then stalled.

**Cause.** The end of the hold cancelled the capture with SIGKILL, and only `lvcreate` resumes what it has suspended.

**Fix.** The hold ends as before, but a snapshot program runs to its end, and its result is then deleted. A reflink is still killed, because it blocks the image's writes and leaves no state.
SIGTERM was rejected: LVM blocks it meanwhile, but a script around `dmsetup suspend` or `fsfreeze` does not.

**Test.** `SnapshotTest.SlowCapturesAreAbandonedAndFenceNobody` requires that the program has undone its suspension. Its capture now takes 3 s instead of 60 s, since it is awaited.

**Cost.** A late `create` fails only when its program exits. That is still killed after 5 minutes, or by SIGKILL to `snapshot create`.

A second tester showed the same stall after Ctrl-C or SIGTERM. Those signals now wait for the capture, and the unit sends its own only to `snapshot create`. `TerminatedCreateLetsItsProgramFinish` tests it.
