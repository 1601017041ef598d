# Mappings stayed stale on a paused node, or without the notifier

## Found by

Independent testers of recorded histories and of faults.

## Symptom

On a paused node, one pending page fault kept all later pages readable after another node's write. After
`tandemfs-notify` had died, all mappings stayed stale.

## Cause

The notifier sent one invalidation for the whole file, which stops at the first locked page. Without a
notifier, the daemon took each invalidation for complete.

## Fix

`ExpiredPageDropper` splits a range that blocks, and continues on a new thread. A node whose notifier has
exited completes no invalidation, and its supervisor replaces it. The notifier's watchdog drops the pages, also
while the daemon is paused. It finds the files in the node's [restart state](07-daemon-death-bounces-mail.md).

By reading, three cases remain: more than about 2,000 locked pages; so many that the splitting outlasts the
tenth of the lease by which the pages expire early; and a notifier that is killed while one of its threads
is blocked in the kernel, or just before a fill is answered. Pages also stay if the watchdog dies with the notifier
(`DaemonFailureTest.MappingIsNotStaleIfNotifierAndWatchdogDieDuringAPause`). No fix can be complete: an access to a mapped page
runs no code of the node, FUSE gives pages no expiry, and any further process that drops them can be paused or killed too.

## Test

Without the fixes, `PageCacheTest.FaultThatWaitsForAPausedNodeKeepsNoOtherPageReadable` and
`PageCacheTest.NodeDropsItsPagesAndRestartsWhenItsNotifierIsKilled` both read the old bytes. They also pass on
Linux 6.1 and 6.12. So does `RestartTest.MappingIsNotStaleIfTheNotifierDiesDuringAPause`, a former expected failure.

With shared mappings enabled, the first original script passes for mappings and `sendfile`. The second would
now get SIGBUS, so a copy of its two mapping cases accesses the page by a system call, and accepts EFAULT but
no old byte. It passes.

## Cost

One blocked thread for each locked page of a paused node. The notifier's death restarts the node.

## Failed attempts and wrong guesses

None.

## Independent check

A private mapping kept its copied page and showed each remote write after pauses of its node, and after kills,
a pause and a stop of servers. A program that ran from the mount gave right answers after each. The tester did
not kill the notifier, or read during the pause.

**The remainder is legal:** [a private mapping need not see later writes](../no-shared-mappings.md#private-mappings-and-sendfile).
`KernelPageLimitTest.OnlyANewPrivateMappingIsSureToSeeAWriteAsOnExt4` shows that on ext4, and `MappingIsStaleOnlyUntilANodeWithoutNotifierAndWatchdogResumes` replaces the expected failure.

A review changed that verdict to a limit. On ext4 only a page that the process has written misses later writes, and here an unwritten one does.
A mapped page causes no fault, and only `fuse_reverse_inval_inode` (`fs/fuse/inode.c`, Linux 6.1 and 6.12) drops it, which needs a running process of the node.
