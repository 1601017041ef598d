# Wrong directory attributes, and replaced ACLs

## Found by

An independent tester of the FUSE adapter.

## Symptom

`stat` of an unchanged directory gave link count 1, size 0 and an old mtime. `getxattr` returned an ACL that
another node had replaced.

## Cause

A lookup's reply omits a directory's times and counts. With cached attributes, `stat` read the kernel's inode,
which such a reply could overwrite at that moment. The kernel caches ACLs without a timeout, and drops them
only at a lookup, a permission check or an inode invalidation.

## Fix

With timeout 0, `stat` reports only the reply to its own request. After each read of an ACL, `AclInvalidator`
keeps the inode's lock shared and invalidates the kernel's inode before it releases the lock.

A paused or fenced node invalidated nothing until it rejoined, so `fgetxattr` there returned the old ACL.

## Test

Without the fix, `BusyDirectoryTest.StatIsStableDuringLookups` saw link count 1 instead of 4, and
`DescriptorSeesEveryChangeOfAnAcl` saw no ACL after `setfacl`. The original cases: 0 wrong results in 106,895
calls of `stat`, and 0 old ACLs in 40.

## Cost

One coroutine for each kernel inode whose ACL has been read.

## Failed attempts and wrong guesses

An invalidation before every reply would keep the kernel from caching any ACL, on a paused node too. It was
not built: `fuse_reverse_inval_inode` also makes the kernel discard concurrent attribute replies, so
permission checks could go on using an old mode.

## Independent check

Both original cases pass, with 138,471 calls of `stat`. Three readers by descriptor saw no old ACL in about
213,000 reads during remote changes. The invalidation caused `104-old-mode-after-chmod.md`, and no longer
follows a permission check's read of an ACL.

## The ACL half is undone

A second tester showed that the remaining invalidations still made permission checks use an old mode
([110](110-permission-check-uses-old-mode.md)). That is worse than an old ACL through a descriptor, so `AclInvalidator` is deleted.
`DescriptorSeesEveryChangeOfAnAcl` became an expected failure.

## What the kernel allows

In Linux 6.1.197 and 6.12.124, `get_acl` and `__get_acl` (`fs/posix_acl.c`) return a cached ACL without entering FUSE, so the node
can neither answer nor fail that call. They cache every reply but an error, and a paused node cannot invalidate one.
Without `FUSE_POSIX_ACL`, 6.12 caches nothing (`ACL_DONT_CACHE` in `fs/fuse/inode.c`), but the permission checks of both versions then ignore ACLs.
That would need a mount without `default_permissions`; see [25](25-fchmod-after-remote-chown.md). A newer kernel's ACL code has not been read.

## The second fix

A change of an ACL, or of the mode of an inode that has one, is broadcast to every node that knows the inode. Each mount whose kernel has read an ACL
invalidates that inode before the call returns, and after each change of the view. Since the [fix of 110](110-permission-check-uses-old-mode.md#the-second-fix),
a discarded reply no longer affects a permission check. It costs such a change one round trip. Only the paused node stayed open.

`KernelPermissionsTest.DescriptorSeesEveryRemoteChangeOfAnAcl` and `DescriptorHasNoOldAclFromAPermissionCheck` failed on 55789ad. The original case had no old ACL in 40.

## The third fix

The node sends `FUSE_NOTIFY_INVAL_INODE` with offset -1 before each reply about an ACL. `__get_acl` caches a reply only if the sentinel that it
stored before the request is still there, and `fuse_reverse_inval_inode` removes it. No ACL is ever cached, so every read reaches the node and waits
out a pause. The broadcast of ACL changes is deleted ([experiments/acl_broadcast](../../experiments/acl_broadcast/)), which saves `setfacl` a round trip.

- **"No ACL" needs the notification too.** The kernel caches that answer, also from a permission check, and `getxattr` of the mount's root or of
  `/proc/self/fd/N` sends no other request that would drop it. The node cannot tell which inodes are reachable that way.
- **Cost.** One `write` to the device for each GETXATTR of an ACL, which waits for no request. It was not timed. There are no further requests, because
  `fuse_perm_getattr` drops the ACLs before each permission check anyway. **A cache of directory attributes must omit the notification** for its
  directories, and invalidate their ACLs when it ends.
- The notification advances `attr_version`, so a loop of `fgetxattr` could make every attempt of 110's helper fail. An ACL reply therefore waits for a
  running update of its inode. `NewOwnerCanChangeTheModeWhileTheAclIsBeingRead` runs such loops.
- The first version overlooked the helper that lowers the kernel's size for `lseek`, which has the same need. Beside such loops and remote truncations,
  `lseek` failed within a second (`SeekFollowsRemoteTruncationsWhileTheAclIsBeingRead`). The reply now waits for that helper too.

`KernelPermissionsTest.DescriptorHasNoOldAclOnAPausedNode` got both an old ACL and an old "no ACL" on 8ce94b6. The tests of 110 pass.

The [directory cache](../directory-cache.md#attributes) omitted the notification at first, which was [bug 330](330-frozen-node-keeps-acl.md).
