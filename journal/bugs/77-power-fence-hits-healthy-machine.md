# 77: the power fence turns off healthy machines

**Found by** an independent tester of the operator's tools.

**Symptom.** Nodes that unmounted after the lock servers had stopped were powered off at the next start. A fence command also outlived its killed coordinator, and ran after the machine had rejoined.

**Cause.** The coordinator knows former members only from the view record. The command has its own session, and nothing ends it with its parent.

**Open.** No fix has been attempted.

**Expected failure.** `PowerFenceTest` in `tests/known_bugs`.
