# 197: an inotify watch misses a write through another name

**Found by** an independent tester of the clients.

**Symptom.** A watch on a file gets no event for a write on the same mount through a hard link, or through the new name after a remote rename.
`F_SETLEASE` likewise ignores such an open.

**Cause.** Each name of a regular file has its own kernel inode, which holds the watches and leases. See [20](20-several-kernel-inodes.md).

**First attempt.** A one-line change gave regular files one node ID, as FIFOs have. The original script passed, but it was not kept.
With an ID for each name, the loser of two renames of one message cannot succeed. With one ID, that depended on recognizing the lookup of a
rename's target, from a history that a restart or 65,536 other threads erased and that callers without a thread ID shared.

**Fix.** Those callers are now refused, and the history is used only as proof that sharing is safe. A lookup of a regular file returns its oldest node,
unless `RenameGuard::may_be_moved_source` is true. That needs both of these:

- The thread's previous lookup is unknown, or it found the same inode under another name and the inode has changed since.
- The thread's kernel stack shows a rename, or is unreadable.

Such a lookup gets a new ID, so the kernel sends RENAME and the volume decides. A needless new ID costs at most that rename's events. A delivery never
meets the first condition, so it reads no procfs. LINK still returns a node for its own name, which the next lookup replaces, so a delivery by link and unlink
shares nothing.

| Option | Verdict |
| --- | --- |
| Read the caller's system call whenever the inode has a node under another name, and give io_uring a new ID | Not built. Every later lookup of such a file would start a thread. Each io_uring `open` would invalidate the dentry, which detaches a mount on the file. Equal file names do not tell a source from a target |
| A new ID for every rename between two names of one inode | Built first. Any user could detach a mount that covers a file with a hard link |
| Recognize the target by the absence of a permission check before it, as FIFOs did | Not kept. The repetition of a failed revalidation forgot that the history was incomplete, and a kernel that adds a check would break it silently |

The change time is the proof that both names have existed at once, as it is for the guard's other decisions. If the history is lost and the name is a mount point in
the caller's namespace, the node is shared, to keep that mount. A rename onto it that also loses a race would then succeed without a change.

**What failed.** The kernel must discard each GETATTR reply of a shared node ([206](206-fifo-link-gives-enoent.md)). For a regular file that included the replies
which lower its size for `lseek`, and `lseek` failed. Running the tests of sizes with every file treated as shared found that: 2 of 48 failed, and none of 51 after the correction.
Replies to `lseek` and to helper threads now carry the kernel's link count, and are not discarded.

**Tests.** `SharedFileNodeTest`. On 8ce94b6 the watch got no event and the lease was granted. With the new ID disabled, an exchange and a rename of one file both succeeded
by round 4. Renames without flags still had one winner, because the guard also hides such a target.

**Cost.** A file that one mount has looked up by two names has the costs of 206: a notification for each `stat`, 65,000 links in `statx(AT_STATX_DONT_SYNC)`, and an
`IN_DELETE_SELF` that waits for its eviction. The table knows at most 17 of its names, and one after a restart. Without `FUSE_NOTIFY_PRUNE`, a removed inode that survives
its eviction therefore causes one remount, which drops all unused dentries. Symbolic links and devices keep an ID for each name.
