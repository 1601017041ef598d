# O_TMPFILE

> Not in the product. This describes the [unreleased rewrite](README.md).

A file without a name must be freed if its node dies, and must be able to get a name.

| Option | Result |
| --- | --- |
| A hidden name, renamed by `linkat` | Not built. It takes a name lock, and something must remove it after a crash |
| An orphan whose entry stays after the link, and is dropped later | Not built. A later unlink would add a second entry, and fsck would lose its rule that exactly the inodes without a link have one |
| An orphan whose entry the link removes in the same transaction (chosen) | No change of recovery or fsck |

Only the creator references the inode, so the entry is always in the linking node's own table. The link
cancels the orphan's collection. A test after each wait would not do: after a link and an unlink, two
collections would free one inode.

An inode flag marks the file as linkable, so a restarted node knows it too. The reply to the first LINK
reuses the file's node ID. With a new one the kernel would keep a link count of 0, and refuse a second link.
