# 231: `link` gave ENOENT after the removal of a file's second name

**Found by** `KernelLockCycleTest.SendfileBesideALinkInTheRootCausesNoTimeout`, in 5 of 40 runs, and 11 of 40 with the continuous clock mode.
For regular files it was a regression of the fix of [197](197-watch-misses-other-name.md). For FIFOs and sockets it was a remainder of [206](206-fifo-link-gives-enoent.md).

**Cause.** The lookup that first gives a node a second name carried the raised link count of 65,000, and nothing checked that the kernel took it.
`fuse_change_attributes` (Linux 6.12) discards the attributes of a reply after a concurrent write or invalidation, but the lookup still returns the inode.
Its count stayed 1, the UNLINK or RENAME made it 0, and `vfs_link` refused until some reply was accepted. A restart also forgot which nodes were shared, so `stat`
lowered their counts again.

**Fix.** Such a lookup waits until the kernel is known to have the raised count. `KernelPermissions` already does that for a mode or owner, by a compare-and-swap
that takes no kernel lock, so the count is now one more value that it sets and verifies. It also raises a count that is 0 while the file has a name.
The node's record for restarts has the flag, and the replies that a restarted process completes have the raised count.

| Option | Verdict |
| --- | --- |
| Raise the count of every regular file from its first reply | Not built. Every `stat` would cost a notification, and every `IN_DELETE_SELF` would be late |
| Return the shared node from LINK, whose reply the kernel accepts | Not built. It does not cover a remote link, and every delivery would share a node |
| Verify the count before the reply to UNLINK and RENAME | Not built. Those requests do not name the node that the kernel decrements |
| Give regular files a node for each name again | Not needed. It reopens 197 and leaves FIFOs and sockets wrong |

**Wrong guesses.** The first guess was that UNLINK ends the sharing before the kernel's decrement, but a node stays shared until it is forgotten.
The first tests ran `fstat` beside the calls and passed without the fix, because its replies supply a count of 2. Reads of an ACL invalidate and supply nothing.

**Tests.** Without the fix, the four `SharedLinkCountTest` cases of a second name's removal failed in their first round, and the restart case failed.
The test that found the bug failed in 2 of 36 runs without the fix and in none of 36 with it. The check for `IN_DELETE_SELF` did not fail without the fix:
Linux 6.12 sends the event only when the inode has no dentry left, and the tests hold one.

**Cost.** One call on a helper thread when a node gets its second name. A delivery by link and unlink has none, unless the file is still open when it is looked up.

## The remainder: a node with one name

This was first listed as a limit, from reading. Tests then showed it within 5 rounds, and showed a third cause.

| Race with the removal of the only name that the mount knows | Why the kernel's count reaches 0 |
| --- | --- |
| An append or an ACL read | The kernel discards the lookup's count of 2 |
| `stat` | Its reply has the count after the removal, and the kernel then decrements that |
| Another node exchanges the name | The kernel decrements the inode that it has looked up, which has lost no name |

**Fix.** Before the reply to UNLINK or RENAME, the node reads the looked-up inode. If that still has a name, it raises the count as above. The verdict against this in the
table was wrong: `RenameGuard` knows the node, and otherwise all nodes of the name are raised. A restarted process does the same before it answers a committed removal;
that path has no test of its own.

Every delivery by link and unlink removes a name of a surviving file, and a helper thread for each would cost two threads and several requests. `LinkCountHistory`
proves that the kernel has taken the lookup's count if one thread has used the node and has closed it. The node is then only marked, so that later replies are raised.

**Cost.** One read of a cached inode for each unlink and each replacing rename. It is a lock round trip if another node has changed the name since the lookup.

**Tests.** Five `SharedLinkCountTest` cases failed without the fix: two got `IN_DELETE_SELF`, and three a cached count of 0. ENOENT from `linkat` never showed, because with
`fs.protected_hardlinks = 1` its permission check sends a GETATTR first. `DeliveryByLinkAndUnlinkNeedsNoHelperThread` guards the cost.
