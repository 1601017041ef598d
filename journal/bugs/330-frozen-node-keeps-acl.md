# A frozen node kept a directory's old ACL

## Found by

The review of the [directory cache](../directory-cache.md), which had listed it as a remaining case. No release has it.

## Symptom

A `continuous` node and its notifier process were both stopped past the lease. `fgetxattr` of a cached directory then returned the ACL,
or the absence of one, that another node had replaced.

## Cause

During a period of the attribute cache, replies with an ACL omitted the invalidation of [bug 58](58-directory-attributes-and-acls.md#the-third-fix).
The kernel's ACLs have no timeout, so only a running process could end them.

## Fix

The invalidation precedes every reply with an ACL again, so the kernel caches none.

## Test

`FrozenNodeTest.DescriptorOfACachedDirectoryHasNoOldAcl` failed without the fix. Two checks had required a cached ACL and are deleted:
`AnotherUsersWalkNeedsNoRequestForAnAcl`, and that `fgetxattr` returns on a paused node.

## Cost

| Requests for a delivery into a top-level directory (`CountBudgetTest`) | Before | After |
| --- | --- | --- |
| By the owner | 16 | 16 |
| By another user, with mode 0777 | 25 | 28 |

There only the mount's root is quiet, and Linux 6.12 and later never cached its ACL. Each deeper ancestor that has group permissions and another owner costs a GETATTR and
a GETXATTR in each of the three walks, where it had cost nothing; that was not measured. Such a walk also ends the timeout that the owner's walks use.

## Rejected

Answering a permission check's GETXATTR with EAGAIN if there is no ACL. `acl_permission_check` then uses the mode and caches nothing, so the attributes could stay cached.
It saves the GETATTR, but needs a procfs read for each component to recognize the check.
