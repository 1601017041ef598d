# A late timeout keeps a directory's attributes on a frozen node

Fixed: the kernel caches no attributes. `experiments/attribute_cache` restores the cache.

## Found by

The review of the [directory cache](../directory-cache.md), which had listed it as a remaining case. No release has it.

## Symptom

`fstat` of a directory returns the old mode after another node's `chmod` has returned. It needs all of these:

- The node trusts its lease, and has answered a GETATTR of the directory with a timeout.
- That caller does not run for more than a fifth of the lease after the reply.
- The node and its notifier process are both frozen from then until after the lease.

It ends with the timeout, which is less than a lease, or when either process runs again. Permission checks use the same attributes, and guard the cached entries
of subdirectories, so those can be old too. The test shows only the mode.

## Cause

The timeout is relative, and `fuse_do_getattr` converts it to jiffies in the caller's thread, after its wake-up. The notifier's invalidation covers that delay only if it runs.

## Test

`LateTimeoutTest.NodeWithAFrozenNotifierShowsNoOldMode` failed before the fix. It keeps the caller off its CPU with a real-time thread, and passes if it misses the timing.
`PausedNodeShowsNoOldMode` is the same with a running notifier, and `FrozenNodeTest.DescriptorOfACachedDirectoryHasNoOldMode` without the delay.

## Options

| Option | Verdict |
| --- | --- |
| Timeouts only in replies to a helper thread | Narrower, but not certain. The helper can also wait for a CPU with its reply, and a stopped thread completes its system call first. A frozen node cannot react |
| A larger margin | The delay has no bound |
| The coordinator waits longer for a node that has cached attributes | The same |
| A cache only behind a power fence | Certain, because a frozen node is then powered off before its locks move. It would keep 400 lines and three exceptions in `RenameGuard` (301) for a set-up that no local cluster exercises |
| **No attribute cache** | Chosen, and certain. An owner's delivery takes 19 requests instead of 16, and 28 in a Maildir. `disable = ['directory_cache']` also turns off the entries |

## Why entries have no such hole

An entry's timeout can start late too. But the kernel uses an entry only after the parent's permission check, which now always reaches the node. A node that has lost its locks
holds that reply until the helper's call has returned and the timeout has been ended. A walk whose check was answered earlier overlaps the change.
