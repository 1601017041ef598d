# 963: a former lock holder that had used a lease was accepted after a new mount

**Fixed. Found by** an independent tester of the attempt at [716](716-bystander-of-a-lost-lock-gets-eio.md). No release had it.

**Symptom.** A process held a `flock`, and took and released an `F_SETLEASE` on it. After a new mount of its node, it overwrote the data of the lock's next holder.

**Cause.** The node marked a locked description by its signal, and the kernel resets that when a lease ends.

**Fix.** The marks are removed, which reopens 716. Its EIO does less harm.

**Test.** `SurvivingLockHolderTest.NewMountRefusesAHolderThatHasUsedALease`.
