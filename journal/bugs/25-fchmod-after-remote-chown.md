# 25: the new owner's `fchmod` gives EPERM

**Found by** an independent audit of the documents.

**Symptom.** It fails on a descriptor that was open before another node's `chown`.

**Cause.** `setattr_prepare` compares the caller with the owner that the kernel last saw, and sends no request first.

**Open.** No fix has been attempted.

**Expected failure.** `KernelInodeTest.NewOwnerCanChangeTheModeAfterARemoteChown`.
