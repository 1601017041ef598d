# 54: a mount with `-o ro` accepted writes at first

**Found by** an independent tester of faults.

**Symptom.** A create succeeded just after the mount appeared, in 10 of 10 mounts.

**Cause.** The node always mounted writable, and the helper remounted afterwards.

**Fix.** The helper passes `ro` and `noexec` to the node (`--options`), which gives them to mount(2).

**Test.** `MountHelperTest.ReadOnlyMountIsNeverWritable` failed before.

**Cost.** None.

**Independent check.** For a new tester, `ro`, `noexec` and `remount` held. The original scripts of this bug and of 75 pass.
