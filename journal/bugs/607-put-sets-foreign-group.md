# 607: a put gives a file any group, with the set-group-ID bit

**Found by** an independent tester.

**Symptom.** A user without supplementary groups named a thread `iou-worker`, and put a file with group 0 and mode 2755. `fchown` gave EPERM.

**Cause.** The node takes that name for an io_uring worker, whose groups procfs does not show. `is_group_member` took unknown groups for membership, because the kernel has
checked every other request. Nothing checks an ioctl.

**Fix.** `Credentials::has_kernel_check` is false for both ioctls, and unknown then means no: the node answers EPERM, and the library makes the system calls.
An unknown membership would instead clear a set-group-ID bit without an error, so the node declines each set-ID mode of another user than root.

Reading the groups once and declining if they are unknown was rejected. It costs a read of procfs for each put, and another thread can change the name between two reads.

**The other defaults** of the batch and the rename ioctl were read:

| Unknown | Result |
| --- | --- |
| A group, in a permission check | Grants nothing, and matches an entry that denies |
| A capability of user 0 | Declined. The three rules that assume it are reached only after that check, or not at all |
| The user namespace, the mount table, `RLIMIT_FSIZE` | Declined |
| An ID that the node's namespace does not map | A node runs only in the initial one |
| The validity of an ACL | [608](608-put-stores-invalid-acl.md) |
| The outcome of a call | [610](610-preloaded-rename-repeated.md) |

**Test.** `LibraryTest.CallerWithUnknownGroupsGetsOnlyItsOwn`. `LibraryDifferentialTest` runs seeded puts, gets, removals and preloaded renames through a node and by system calls on ext4,
with random users, groups, capabilities of user 0, thread names, umasks, modes, ACLs and attributes.

**Cost.** A set-ID put of an ordinary user takes the system calls.
