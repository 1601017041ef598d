# 303: EINVAL instead of ENOENT for a rename into a removed descendant

**Open. Found by** an [independent history check](../checks/history-after-directory-cache.md). It needs the entry cache, so no release has it.

A program has a descriptor of `source/child/removed`, which another node removes. Its `renameat` of `source` into that descriptor then gives EINVAL if
the kernel has cached the entry of `source`. ext4 and an uncached source give ENOENT. The call must fail in either case, and changes nothing.

**Cause.** The kernel does not know that the directory is removed, and finds the source among its ancestors. `RenameGuard` corrects that during the source's lookup,
which a cached entry omits.

| Option | State |
| --- | --- |
| End the ancestors' timeouts at each removal | Not enough: they are granted again while the descriptor stays open, as in the test |
| Grant no timeout above a removed directory that the kernel still knows | Not built. A process whose working directory was removed would keep its ancestors uncached |
| End them during the GETATTR of a directory without links | Not built. A helper could grant one again before the rename uses it |

**Test.** `AttributeCacheTest.RenameOfACachedSourceIntoARemovedDescendantGivesEnoent` is expected to fail, and did in 3 of 3 runs.
