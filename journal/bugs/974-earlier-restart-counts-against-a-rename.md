# 974: a rename gave EEXIST for a source that had been removed, after an earlier call's restart

**Found by** reading, as the remainder of [301](301-rename-hides-its-source.md). A developer then reproduced it.

**Symptom.** A thread's rename was restarted, and the kernel then failed it with a correct EEXIST. Its next rename, with `RENAME_NOREPLACE`, used a cached directory as its source. Another node removed that directory and then
created the target, and the call gave EEXIST, although the two names had never existed together. The test needs a fence to hold the call. Nothing was changed.

**Cause.** The node restarts such a call, but the kernel permits that only once. The first call had ended without a request, so its restart still counted.

**Fix.** A restarted call uses no cached entry, so it looks up its source directly before its target. A target's lookup without that one therefore belongs to a call that has not been restarted.

**Test.** `DirectoryCacheTest.RenameOfACachedSourceIsRestartedAfterAnEarlierRestart` failed in both clock modes without the fix.

**Wrong guess.** 301 expected the bug only with one name in both paths. It needed no such name.

**Limit.** With one last component in both paths, or by io_uring, the node cannot tell the target's lookup from the source's lookup in a restarted call, where a second ESTALE would reach the caller.
It keeps the earlier restart there, so the wrong EEXIST, EISDIR or ENOTDIR remains possible.
