# 158: a restart with thousands of open files stalled the node for minutes

**Found by** an independent tester of restarts.

**Symptom.** With 5,000 idle open files, a node made 3 deliveries in the 60 s after a kill of its process.

**Cause.** The restart updates the kernel's size of each open file on one of 256 threads. Each waiting update polled for a thread every 100 us, so the work was quadratic.

**Fix.** Waiters for a thread form a queue, and only the first polls.

**Test.** `BlockingCallTest.WaitersForAThreadDoNotSlowTheEventLoop` failed without the fix. The original case now makes 200 deliveries in the first 10 s and 893 in the next, against 972 before the kill.

**Cost that remains.** Callers share the node with the updates. With 20,000 files, it made 13 deliveries in the first 10 s, which the original script still reports, and 576 in the next.
Each update is needed, because the kernel's size is unknown after a restart. `SizeUpdateRestartTest.RestartUpdatesEachIdleOpenFileOnce` counts them.
