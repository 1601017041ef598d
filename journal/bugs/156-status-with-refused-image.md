# 156: `status` succeeded while the cluster refused a restored image

**Found by** an independent tester of the operator's tools.

**Symptom.** After a restore with one node still mounted, no node was admitted. `status` exited with 0, and the availability gauge was 1.

**Cause.** The refusal was only logged.

**Fix.** All three places that refuse report it to the peer table. `status` lists it as a problem with the node's id, and the gauge is 0.

**Test.** `OlderImageTest.ReaderThatConnectsAfterTheElectionIsNotAdmitted` waits for that problem.

**Cost.** Eight bytes in the status reply.

**Failed attempts and wrong guesses.** None.
