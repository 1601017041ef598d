# 301: a rename gave ENOENT for a source that existed

**Found by** an [independent history check](../checks/history-after-directory-cache.md): `rename(x, x)` failed in one of 792 bursts of racing calls.
It needs the attribute cache, and so `continuous`. No release has it. The failed calls changed nothing.

**Cause.** With cached attributes, no GETATTR separates the lookups of two calls. `RenameGuard` could then take a rename's source for its target, and the last
lookup of an earlier call for its source, such as that of an `open` with `O_PATH` or of a failed `mkdir`. If both paths end in one name, as in
`renameat(tmp, "m", new, "m")`, the call's arguments do not tell the two lookups apart.

| The earlier call had found | Result | Fix |
| --- | --- | --- |
| Another entry, which has changed since | The guard restarted the call. With descriptors for both parents, the second attempt starts with the same lookup, which counted as a repetition. No restart remained, so the "target" was hidden: ENOENT | A lookup with another name than the call's source is no source. The restart forgets the pair, and a lookup that may be of the source is never hidden |
| A file at the source's name, which is a directory by now | The guard answered with the file, as for the second lookup of `rename(x, x)`: EISDIR | The call is restarted |

The second fix first gave ESTALE. The node table still listed the removed file's dentry, so the guard expected a fresh lookup after a failed revalidation,
and refused the restarted call's first lookup instead. The caller's stack now tells which of the two follows.

**Tests.** `AttributeCacheTest.RenameAfterTheLookupOfARemovedFileFindsItsSource` and `RenameSeesTheNewTypeOfASourceThatAnEarlierCallLookedUp` fail without the fix.

**What remains.** Both fixes use the call's one restart. The guard also counts it as spent after a restarted call that the kernel has ended without a request.
Such a call in a recently cached directory can still get EEXIST, EISDIR or ENOTDIR from two lookups that never held together, if it has one name in both paths
and its source changes again. That was not reproduced.
