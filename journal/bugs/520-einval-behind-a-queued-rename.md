# 520: EINVAL for a rename that was queued behind one whose target had just been moved

**Found by** a [history on separate machines](../checks/last-code.md#separate-machines), once in 3.6 million calls, while no fault was active. Nothing was changed or lost.

**Symptom.** The tree was `/3/1` and `/2`. One node ran `rename("/2", "/3/1/2")`, and behind it `rename("/3", "/2/3")`. Another node's `rename("/3/1", "/1")` took effect before both:
listings showed `/1`, `/2` and `/3` together. So `2` was never below `3`, and yet the second call gave EINVAL.

**Cause.** The dentry of `1` could not follow its move while the first rename held the mount's rename mutex. That rename put `2` below it, and so below `3`.
The kernel then refused the second rename by itself. `RenameGuard` detects such an ancestry at the lookup of the source, but `3` had a cached entry and got no lookup.
A move ends the timeouts of the directory's ancestors, except that this step was skipped for a directory without known children, as `1` was at that time.

**Fix.** The exception is gone.

**Test.** `DirectoryCacheTest.RenameOfACachedSourceMeetsNoAncestryThatAQueuedRenameHasCreated` failed 6 of 6 times before the fix, in both clock modes, and passed 32 of 32 after it.
It stops the first rename at the kernel's lock of its source, which follows its last permission check.

These attempts did not show the bug:

- 298 rounds of the three renames at random times, with a flush of 10 ms.
- Stopping the first rename before its permission checks, or in the node by a paused third node. In the latter case it took effect first, so EINVAL was right.
- A moved directory directly below the cached one. The move's helper opens the old parent, which ends that timeout. The test therefore has one more level than the history had,
  in which the helper had presumably not yet run.
