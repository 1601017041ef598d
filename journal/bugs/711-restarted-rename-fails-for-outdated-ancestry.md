# 711: a restarted rename could fail for an outdated ancestry

**Found by** reading, as the remainder of [302](302-second-restart-gives-estale.md). One case is now reproduced.

**Symptom.** A rename by io_uring, which had been restarted for a cached source, gave EINVAL although the target's parent had ceased to be a descendant of the source. By reading, a plain call gave ESTALE if that
move committed between the second attempt's two lookups.

**Cause.** The kernel compares its own dentries. If the target's parent is a descriptor, only the target's lookup shows the conflict, and the only remedy was a second restart.

**Fix.** In a restarted rename, a source that is above that descriptor gets a [node without a name](710-racing-removal-gives-ebusy.md). It has no descendants, so the kernel sends RENAME and the volume decides.
The descriptor of an io_uring call is unknown, so each of its known sources gets one.

**Test.** `CachedPathTest.RestartedRenameByIoUringIntoAFormerDescendantSucceeds` gave EINVAL in 3 of 5 runs without the fix. In the others the second attempt preceded the move.

**Cost.** `getcwd` in such a source gives ENOENT for about 50 ms.

**What remains.** A source with mounts on or below it keeps its node. The remainder of [301](301-rename-hides-its-source.md) is [974](974-earlier-restart-counts-against-a-rename.md).

**Failed attempts and wrong guesses.** Keeping the kernel's EINVAL if the volume agreed at the source's lookup would have been legal, but does not help io_uring.
