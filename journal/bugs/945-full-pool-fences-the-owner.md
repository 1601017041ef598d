# 945: a full thin pool made the standby fence the healthy owner

**Found by** an independent tester. A regression of the fix of [743](743-standby-keeps-a-half-failed-owner.md), which had noted the risk and left it.

**Symptom.** The standby replaced an owner that "completes no write". The successor could not start either, and the hosts fenced each other every 5 s.

**Cause.** The two hosts were judged by different writes. The owner's commit needed a new chunk, and the standby's probe did not.

**Fix.** The owner also rewrites a sector in the first 64 KiB, twice a second, on a thread that waits for no sync. It counts as unwritable only if that stops too.

**Rejected.** Reporting ENOSPC: by default dm-thin holds such writes for a minute before it fails them.

**Test.** `StandbyMonitorTest.OwnerStaysWhileItPassesTheSameProbeAsTheStandby`.

**Cost.** An owner whose plain writes pass, and whose flushes alone hang, is not replaced.
