# 400: a stopping node stalled directory moves

**Fixed. Found by** the history checker, in one of eight runs with all kinds of faults. After a SIGTERM of one node, the others stalled for 5.9 s, until it was killed and fenced.

**Cause.** A node that stops waits up to 10 s for its running calls, and read no further request meanwhile. Its helper thread moves dentries by system calls on the mount, so it hung.
A directory rename on another node waits for that helper, and so can one of the running calls, which then never ends.

| Option | Verdict |
| --- | --- |
| Cancel the running calls after a short time | A call that waits for a dead node's lock would fail, where it now completes |
| Serve all requests until none is running | Under load that moment never comes |
| Serve the helper threads, and answer new calls with ENOTCONN (chosen) | Those calls got the same error a moment later, and now release the kernel's locks at once |

**Test.** `StallTest.StoppingNodeStillFollowsADirectoryMove`. Without the fix, the rename returns only after the node has given up.

**Check.** In 50 planned stops under the history checker, the longest stall was 0.91 s. Four of them failed another rule: without the ioctl, `tandemfs_put` turned the ENOTCONN of its
final directory sync into EIO. The manual permits that, but it hid the cause, and the checker takes only the errors of a lost mount for an unknown outcome. The library now keeps them.
