# 302: a rename of a directory gave ESTALE

**Found by** an [independent history check](../checks/history-after-directory-cache.md), in one of 1,512 bursts of racing calls. 2934d10 had none in 2,944.
It needs the entry cache, so no release has it. The call changed nothing.

**Cause.** The kernel restarts a call once. With one name in both paths, `RenameGuard` must restart a rename whose source may have been a cached entry that has changed,
already at the lookup of the source. If another node then moved the target's parent out of the source, the kernel's ancestry was outdated in the second attempt. For a
parent that is a descriptor, only the target's lookup revealed that, and the guard restarted again. The cache has made first restarts common: 532 in that run, and 2 on 2934d10.

**Fix.** At such a restart the guard takes the node of the target's descriptor from `name_to_handle_at`, which sends no request. The second attempt's lookup of the source
checks its ancestry against that node, and needs no restart.

**Test.** `AttributeCacheTest.RenameOfAReplacedSourceIntoAFormerDescendantIsRestartedOnce` gave ESTALE in 9 of 12 runs without the fix. In the others the second attempt preceded the move.

**What remains.** ESTALE is still possible if that move commits between the second attempt's two lookups, if the source has moved again and its dentry has not yet followed,
or for io_uring, whose descriptor is unknown. None of these was reproduced then. See [711](711-restarted-rename-fails-for-outdated-ancestry.md).
