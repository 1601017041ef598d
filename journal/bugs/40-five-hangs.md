# 40: five faults that hang or block a repair

**Found by** an independent audit of the documents, and a tester of faults.

**Symptom.** A corrupt header of an unused journal hangs the cluster at the next restart. Open unlinked files fail others' unlinks on a full volume. One broken link blocks a node. A lock cycle over two files hangs. A full, damaged volume cannot be repaired.

**Cause.** The causes are separate, and have not been examined.

**Open.** No fix has been attempted.

**Expected failure.** five cases of `StallTest` and `FullVolumeTest`.
