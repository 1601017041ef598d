# 940: a standby served a restored copy beside the live owner

**Found by** an independent tester of the operator's tools.

**Symptom.** The standby's device was an earlier copy on which `restore` had run. The standby served it at once. At the owner's next restart the cluster switched to it, and lost all files since the copy.

**Cause.** The standby refused only a device that is older than the lock servers' marks, and a new incarnation is newer than all of them. The copy was released, so it needed no silent owner.

**Fix.** A later incarnation is an obstacle while a lock server hears an owner. Once the standby has seen the marks of the earlier incarnation rise, the obstacle stays, also after that owner has stopped.

**Test.** `ReleasedCopyTest.StandbyDoesNotServeItAfterARestore` and `StandbyMonitorTest.RestoredCopyIsNotServedWhenTheOwnerOfTheOriginalStops`. `StandbyTest.ServesAVolumeThatHasBeenRestoredInPlace` checks the manual's procedure.

**Limit.** A standby that starts on a restored device while no owner runs serves it. That is the procedure of a restore.
