# 241: `sendfile` on a stopping node returned old data

**Found by** an [independent history check](../checks/history-after-one-flush.md). A node had received SIGTERM. For 0.27 s after another node's
write had returned, `sendfile` from a descriptor that was already open still sent the old bytes. With a flush latency of 100 ms that took 0.4 s, and 0.5 s on 8ce94b6.

**Cause.** A stopping node destroyed its FUSE sessions first, which released their page locks, and then left the cluster.
The kernel's pages were dropped only when the process exited. Open files outlive the detached mount, and cached pages need no request.

**Fix.** Once the last request is answered, the node drops all pages, and only then ends its sessions. A READ that the kernel has queued
is never served and keeps its page locked, so the wait ends after 1 s. An immediate expiry reaches the pages after such a page.

**Test.** `PageCacheTest.StoppingNodeDropsItsPagesBeforeItReleasesTheirLocks` fails without the fix.

**Not tested.** The queued READ. If running requests do not end within the 10 s of a stop, the sessions still end without this step, just before the exit.
