# 148: a node's next process accepted an older image

**Found by** an independent tester of the supervisor, after its author had suspected it. The tester wrote this fix, and nobody else has checked it.

**Symptom.** The block server restarted with a copy of the image from earlier in its run, and the node's process was killed. The same mount then
lacked a synced file, and a descriptor of it gave ESTALE, in 2 of 2 runs. Without the kill, the node refused the image.

**Cause.** Only the dead process knew the journal's last durable record.

**Fix.** It keeps that record's position in the supervisor's memory. The next process verifies it as in a rejoin, and waits for the current image.

**Test.** `RestartTest.SuccessorRefusesAnImageWithoutItsDurableRecords` failed on the old program, and passed 30 times. The original case now waits.

**Cost.** One copy of 32 bytes for each journal record.

**Later.** The next process did not tell the lock servers, and forgot a state that it had only read: see [159](159-restarted-node-does-not-report-older-image.md).
