# Extended attributes, ACLs and preallocation

## Problem

`cp -a`, rsync, tar and fio expect attributes, ACLs, `fallocate` and `SEEK_HOLE`. None of them may add
a request to a delivery, and volumes of the first release must keep working. Options without numbers
were rejected from the kernel's source or by reasoning, and not built.

## Who evaluates ACLs

| Option | Cost |
| --- | --- |
| `FUSE_POSIX_ACL` | It turns on `default_permissions`, whose attribute requests take a delivery from 18 requests to 34, and the kernel caches ACLs that another node can change |
| The daemon (chosen) | No request. Without that flag, `fs/fuse/acl.c` passes ACLs to a mount in the initial user namespace like any attribute. The daemon must also apply the umask (`FUSE_DONT_MASK`), inherit, and update the mode |

Answering GETXATTR at all has a price, because the kernel stops sending it after one ENOSYS. It asks
for `security.capability` before a truncation or `chown`, but not before a direct write or for a new
file: `DeliveryUnderADefaultAclSendsNoAttributeRequest` counts none. `ls -l` now sends its attribute
requests for each file.

The inode's mode overrides the stored ACL's owner, mask and other entries. `chmod` therefore stays a
change of one sector, with the redo that it had. A flag in the inode says whether an ACL exists, so
files with only other attributes cost no page read in a lookup.

## Storage

One page holds 4,048 bytes, a little less than ext4, which also uses spare room in the inode and a
shorter ACL encoding. A tree would have no limit but needs splits and partial updates. The choice is
a chain of up to four pages that is rewritten whole: one loop, and within the smallest journal.

## Preallocation

Writing zeros would take as long as writing the file, so extents have an *unwritten* flag. Turning
written blocks back into unwritten ones in place was rejected for `ZERO_RANGE`: a direct write could
reach them before that transaction is durable, and a crash would then show half of that write.
Punching and allocating again has no such window, since freed blocks wait for their record.

Punching made one invariant stricter. An index key used to be a lower bound of its subtree. After a
removal at the start of a leaf, a new extent in the previous leaf could extend past that key and be
missed by lookups, so keys are now exact. Released trees already are, since only truncation shrank them.

## Feature bits

Setting the bits in `mkfs` would need an upgrade command for existing volumes, and `setfacl` would
fail until someone ran it. A node sets each at its first use instead. The released program checked a
volume that this one had filled with plain files, and refused it after one `setfacl`.

## What the differential test found

| Finding | Outcome |
| --- | --- |
| A `chown` or truncation that was refused still removed `security.capability`. The kernel sends REMOVEXATTR before the daemon's permission check | Fixed: that request gets EOPNOTSUPP, which the kernel ignores, and the operation removes the attribute itself |
| `mknod` of a device, without privilege, in an unwritable directory: EPERM for EACCES | Both apply; the kernel decides |
| A path through a FIFO or socket that the caller may not open: EACCES for ENOTDIR | Fixed in the lookup of special files |

Where ext4 reports holes depends on its page cache, so the test compares what a sparse copy gets.
Exact offsets are checked against a model in `FileSpaceTest`.
