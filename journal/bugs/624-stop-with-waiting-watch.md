# 624: a waiting watch, or a long put, made a planned stop fail

**Fixed. Found by** an independent tester, who also suspected the put.

After SIGTERM the node waited 10 s for its calls, and exited without leaving. It was fenced, and a power fence turned its machine off. Any user could cause that.

**Cause.** The stop ended only the waits for file locks. Its one timeout also did not distinguish a stalled node from a long call.

**Fix.** A wait that can last indefinitely runs in `MountContext::unbounded_waits`, which the stop closes. The timeout does not advance while the node serves and has calls in progress, for up to 70 s.
A copy of the caller's memory, whose page faults the caller controls, is abandoned after 5 s of a stop.

**Rejected.** Cancelling the remaining calls and then leaving: an operation must not be cancelled in a live session.

**What remains.** Calls that need over 80 s on a working cluster still make the stop time out. systemd kills the node after 90 s.

**Test.** `NodeStopTest.Stop*`.
