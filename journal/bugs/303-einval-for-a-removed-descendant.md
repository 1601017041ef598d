# 303: EINVAL instead of ENOENT for a rename into a removed descendant

**Fixed. Found by** an [independent history check](../checks/history-after-directory-cache.md). It needs the entry cache, so no release has it.

A program has a descriptor of `source/child/removed`, which another node removes. Its `renameat` of `source` into that descriptor then gives EINVAL if
the kernel has cached the entry of `source`. ext4 and an uncached source give ENOENT. The call must fail in either case, and changes nothing.

**Cause.** The kernel does not know that the directory is removed, and finds the source among its ancestors. `RenameGuard` corrects that during the source's lookup,
which a cached entry omits.

| Option | State |
| --- | --- |
| End the ancestors' timeouts at each removal | Not enough: they are granted again while the descriptor stays open, as in the test |
| Grant no timeout above a removed directory that the kernel still knows | Not enough for a timeout from before the removal. A process whose working directory was removed would keep its ancestors uncached |
| End them during the GETATTR of a directory without links | Not enough: a helper could grant one again before the rename uses it |
| **Both of the last two** | Chosen. The rename's walk checks the permissions of its target's parent, which always sends GETATTR since [331](331-late-attribute-timeout.md). The first such request that finds no link ends all timeouts of the mount, and the directory's ancestors get none until the kernel forgets it. A removed directory that nobody uses costs nothing |

The first version ended only the ancestors' timeouts. But a move can put the removed directory below any cached one, so a move of one of its ancestors ends all timeouts too.
The mark is in the `NodeRecord`, so it survives a restart between the GETATTR and the lookup.
A GETATTR of the node's own threads sets no mark. On Linux 6.1 one follows the removal, and had kept the ancestors uncached although no program used the directory.

**Tests.** `CachedPathTest.RenameOfACachedSourceIntoARemoved*`. Before the fix, the first failed in 3 of 3 runs.
