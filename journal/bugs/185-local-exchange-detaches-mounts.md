# 185: a local exchange detached the mounts below its directories

**Found by** an independent tester of the core.

**Symptom.** On one mount, two threads took turns to exchange two directories, or one did so while another called `stat`. A mount below
one of them was detached, often within 35 exchanges, and later writes went to the covered directory.

**Cause.** A revalidation holds no lock, and its LOOKUP does not name the dentry. One that had taken its dentry before the kernel applied the
rename got the node from after it, and `d_invalidate` detached the mounts. Without overlapping calls, the revalidation was the helper thread's,
which checks a dentry after another thread has looked up its former name.

**Fix.**

- The helper's check gets EINTR if its stack shows a revalidation. The dentry is then hashed, so there is nothing to repair.
- If the caller's or the node's namespace has a mount below a renamed directory, `WalkBarrier` keeps other walks out of both parents until the kernel
  has applied the rename.

**Tests.** In `ReusedDirectoryNameTest`, `MountsSurviveLocalExchangesByAlternatingThreads` failed 4 of 4 runs without the first part, and
`MountsSurviveLocalExchangesDuringLookups` 3 of 3 without the second. The original script passes in both modes, with over 2,600 exchanges each.

**Cost.** Each rename of a directory reads up to four mount tables. With a mount below it, walks through its parents wait for the rename, and
it waits up to 2 s for the walks that have begun. A thread that computes right after its request adds up to 200 ms.

**Remains,** as part of [59](59-mounts-detached.md): a mount that is only in a third namespace, a walk that takes longer than those 2 s or whose
thread the node cannot inspect, and the helper's own walk to a subdirectory that has just moved. These are known from the code.

**Failed attempts and wrong guesses.** With only the first part, a concurrent `stat` still lost a mount after 22 exchanges. The barrier first gave a runnable thread 5 ms of
CPU time to reach its dentry. The second test then failed in an emulated 6.1 guest on a busy host. With 200 ms it passed on 6.1 and 6.12.

**Whitespace.** An independent tester of the fixes of names and moves saw, by reading, that the `mountinfo` parser also ended a path at CR, VT or FF.
It now splits only at spaces. `MountTableTest` failed for those three characters before.

**Independent check.** No mount was lost in 1,142 exchanges during `stat` by the owner or another user, nor in 51 on Linux 6.12. On a62285d one was lost
after 5. Nested exchanges with deliveries, killed renamers, busy threads or pauses kept all four mounts and gave no error. With another node's exchanges
as well, all four were lost on both builds (59). On a loaded host, two deliverers beside a thread that kept exchanging two directories made a sixth to a
seventh as many deliveries as on a62285d if it computed for 0.3 s after each exchange, with a mount below. They made a fifth to a sixth as many if its
namespace had 2,000 unrelated mounts, about half with neither, and three quarters without that thread.

A second tester lost no mount in about 300 exchanges each of directories whose names had CR, VT, FF, a space, a tab, a newline or a backslash.
