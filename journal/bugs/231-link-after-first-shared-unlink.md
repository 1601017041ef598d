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

**What remains, from reading.** A node that has had only one name keeps the true count, as in the last release. If the file has another name that this mount has not looked
up, and the removal of the first races with a write or `stat`, the count can reach 0. A watch then gets a false `IN_DELETE_SELF`, and a link through `/proc/self/fd` can give ENOENT.
A link by name cannot, because its lookup raises the count.
