# Refusing unidentifiable callers and unprivileged nodes

## Problem

A FUSE request omits the system call, its flags, the caller's groups and the kernel locks that it holds. The node reads them from
procfs. A caller outside the node's PID namespace has thread ID 0, and a node without capabilities cannot read the files. 8ce94b6
served both by guesses from the order of requests. Bugs 57, 64, 183 and 211, and clauses of 29, 30, 35, 59, 60, 95, 111, 123 and
163, were the cases in which no guess is right. [29](bugs/29-unidentified-callers.md) has a request for which each possible reply is
wrong for one possible sender.

## Options

| Option | Result |
| --- | --- |
| Keep narrowing the guesses | Each patch left a smaller wrong case, and that of 20 caused 211 |
| Warn at the start, and serve them | The answers stay wrong by default |
| Refuse with EPERM | Tried: Postfix's `local` bounced mail that it had accepted, and only `virtual` deferred it |
| Refuse with ESTALE | Not tried. The kernel repeats each walk with `LOOKUP_REVAL`, and the error suggests a lost file |
| **Refuse with EAGAIN** | `local` and `virtual` both defer, and deliver once a node serves them |

Programs in containers lose nothing under a node on the host. A node in a container needs four capabilities, and the host's PID
namespace if it serves others. Rootless nodes are lost.

## Which requests are refused

- **Thread ID 0:** all but STATFS, unlocks, and those that release something or have no caller (FLUSH, RELEASE, FORGET, INTERRUPT,
  INIT, DESTROY, NOTIFY_REPLY). A descriptor's last close can run in a kernel worker, which a contained node sees as 0, and it
  unlocks an open file description lock. Readahead and io_uring workers carry the ID of their own thread.
- No mount is detached. `link_path_walk` checks search permission before each lookup, and no reply lets the kernel cache
  attributes, so the outsider fails at GETATTR. **A cache of directory attributes would break this:** LOOKUP would then need EINTR,
  on which Postfix bounces.
- **Inspection denied:** only a security module can do that to a node with `CAP_SYS_PTRACE`. The test is a read of
  `/proc/TID/personality`, which has the access check of `syscall` and `stack`. It precedes changes and locks, at most once a
  second for each thread. Until such a caller changes something, the node treats it like an io_uring worker.
  `process_vm_readv` would be one system call instead of three, but takes the caller's `mmap_lock` on the event loop.

The capabilities alone prove nothing, because root of a user namespace has them all. `/proc/self/stack` needs `CAP_SYS_ADMIN` in the
initial one.

## Tests

`UnidentifiedCallerTest` has each refusal. It denies inspection by starting the node in a Landlock domain.
`RefusedPostfixTest` runs Postfix without the status filter of the manual. All of them fail with the program of 8ce94b6.
A first version expected EAGAIN from `setxattr` too, but `__vfs_setxattr_noperm` turns that error into EOPNOTSUPP.

[experiments/hidden_callers](../experiments/hidden_callers/) has the deleted code and tests.
