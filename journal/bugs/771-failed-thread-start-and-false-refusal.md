# 771: a failed thread start ended the notifier, and a delayed read refused a current image

**Fixed. Found by** reading the code. Both were then reproduced.

| | Cause | Fix | Test, which fails without it |
| --- | --- | --- | --- |
| At its limit of threads or address space, `tandemfs-notify` aborted, and its node's process was replaced | Nothing caught the exception of `std::async` | The command stays queued and is tried every 250 ms, while the expiry of pages goes on | `RestartTest.FailedThreadStartOfTheNotifierIsRetried` |
| After a restart of the block server, a lock server logged "the volume lacks writes", and `status` could report it | It compared a node's version of the current boot with a record of the earlier boot, whose read had been delayed | A version of the current boot shows no loss, as for the lock servers' marks | `DelayedViewRecordTest` |

A failed thread start for *expired* pages still ends the notifier, on purpose: those pages must not wait, and its exit frees threads for the watchdog that drops them.

**Cost.** None.
